#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "universe/activity.hpp"

namespace comove {

/// The holder of a slot that nobody holds.
inline constexpr SymbolId kVacant{std::numeric_limits<std::uint32_t>::max()};

/// The fewest moves within reach with which an instrument can have an edge in some view.
std::uint32_t moves_for_a_slot(const wire::Settings& settings);

/// Decides which instruments hold the slots of the pair matrix, so that its cost follows the
/// instruments that can have an edge now.
///
/// Every instrument with moves_for_a_slot() moves within reach holds a slot, unless the step's
/// slot_limit leaves no room, and then the step counts it as left out. An instrument gives its slot
/// up once it has under half as many moves. The margin keeps a thinly traded one from coming and
/// going, which costs the correlators a row each time.
class Universe {
 public:
  static constexpr std::uint32_t kNoSlot = std::numeric_limits<std::uint32_t>::max();

  Universe() = default;
  explicit Universe(const wire::UniverseState& state);
  void save(wire::UniverseState& state) const;

  /// For a start in the middle of a chain, after version `last`, whose step had these slots. Those
  /// in `busy` may have moved at any version so far, and the others at none.
  Universe(Version last, const wire::Settings& settings, std::span<const SymbolId> slots,
           std::span<const SymbolId> busy);

  /// Completes a step that has its version, previous, settings and slot_limit: it writes the
  /// returns with and without slots, the changes of the slots, left_out and reaches_from. `names`
  /// is indexed by symbol.
  void advance(wire::Step& step, std::span<const Move> moves, std::span<const std::string> names);

  /// The holder of each slot, or kVacant.
  std::span<const SymbolId> slots() const { return slots_; }
  void set_slots(std::span<const SymbolId> holders);
  std::uint32_t slot_of(SymbolId symbol) const {
    return index(symbol) < slot_of_.size() ? slot_of_[index(symbol)] : kNoSlot;
  }
  bool has_slot(SymbolId symbol) const { return slot_of(symbol) != kNoSlot; }

  /// How many instruments have at least `moves` moves within reach, by Activity's count.
  std::uint32_t count_with(std::uint32_t moves) const;

  const Activity& activity() const { return activity_; }

  /// Drops what is known of instruments that hold no slot, so that their numbers can be reused.
  void forget(std::span<const SymbolId> symbols) { activity_.forget(symbols); }

 private:
  void assign(std::uint32_t slot, SymbolId symbol);
  void vacate_below(std::uint32_t moves);
  void shrink_to(std::uint32_t size);
  std::uint32_t admit(std::uint32_t moves, std::uint32_t limit);
  void write_returns(wire::Step& step, std::span<const Move> moves,
                     std::span<const std::string> names) const;
  void write_changes(wire::Step& step, std::span<const SymbolId> before,
                     std::span<const std::string> names) const;

  Activity activity_;
  std::vector<SymbolId> slots_;
  std::vector<std::uint32_t> slot_of_;  ///< By symbol.
  std::uint32_t held_ = 0;              ///< Slots that are not vacant.
};

}  // namespace comove
