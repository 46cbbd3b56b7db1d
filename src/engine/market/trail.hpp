#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"

/// Slots and the numbers of the log's symbols are reused, so a reader that starts in the middle of
/// the log must find out what they stood for there. Each seal leaves a wire::Trail for that.
namespace comove {

/// The trails of this many seals in a row name every place.
inline constexpr std::uint32_t kTrailSeals = 64;

/// Writes the trail of the seal that changed the slots from `before` to `after`, and is about to
/// release these symbols from the table `names`. `turn` counts the seals, modulo kTrailSeals.
wire::Trail make_trail(std::uint32_t turn, std::span<const SymbolId> before,
                       std::span<const SymbolId> after, std::span<const SymbolId> released,
                       std::span<const std::string> names);

/// Works out what the places of one table held at some position, from the seals that follow it.
/// The first word on each place is the right one.
class TrailReader {
 public:
  /// Takes the next seal's part of the trail.
  void take(const wire::NamedPlaces& trail);

  /// Takes the whole table as it stands after the last seal that was taken, or at any later time
  /// once is_complete().
  void take_present(std::span<const std::string> names);

  bool is_complete() const { return seals_ >= kTrailSeals; }

  /// By place. One that was not in use may have a later symbol's name, or lie beyond the end.
  std::vector<std::string>& names() { return names_; }

 private:
  void name(std::uint32_t place, const std::string& symbol);

  std::vector<std::string> names_;
  std::vector<bool> is_named_;
  std::uint32_t seals_ = 0;
};

}  // namespace comove
