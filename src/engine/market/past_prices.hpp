#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "comove/record.pb.h"
#include "market/open_windows.hpp"

namespace comove {

/// The last prices of instruments that are no longer listed, so that one which returns after a
/// night or a long halt still has its gap. It knows at least the kMaxInstruments that left last.
class PastPrices {
 public:
  struct Past {
    std::int64_t price = 0;
    std::int64_t time_ns = Tick::kNever;  ///< Unknown if a log of format 3 forgot the instrument.
  };

  PastPrices() = default;
  explicit PastPrices(const wire::BookState& state);
  void save(wire::BookState& state) const;

  void remember(std::string_view symbol, Past past);

  /// Its price is 0 if there is none.
  Past find(std::string_view symbol) const;
  /// None that it holds is later.
  std::int64_t newest_ns() const { return newest_ns_; }

  /// How many are of that time or later.
  std::uint32_t count_since(std::int64_t time_ns) const;

  /// As find(), and forgets it.
  Past take(std::string_view symbol);

 private:
  /// By a hash of the symbol. When the first is full it replaces the second.
  std::array<absl::btree_map<std::uint64_t, Past>, 2> generations_;
  std::int64_t newest_ns_ = Tick::kNever;
};

}  // namespace comove
