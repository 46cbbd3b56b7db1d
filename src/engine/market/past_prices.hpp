#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "comove/record.pb.h"

namespace comove {

/// The last prices of instruments that are no longer listed, so that one which returns after a
/// night or a long halt still has its gap. It knows at least the kMaxInstruments that left last.
class PastPrices {
 public:
  PastPrices() = default;
  explicit PastPrices(const wire::BookState& state);
  void save(wire::BookState& state) const;

  void remember(std::string_view symbol, std::int64_t price);

  /// Gives the price back and forgets it. 0 if there is none.
  std::int64_t take(std::string_view symbol);

 private:
  /// By a hash of the symbol. When the first is full it replaces the second.
  std::array<absl::btree_map<std::uint64_t, std::int64_t>, 2> generations_;
};

}  // namespace comove
