#include "factors/table.hpp"

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "base/quote.hpp"

namespace comove::factors {

void validate(const wire::FactorTable& table) {
  const std::size_t rows = table.symbols_size();
  if (table.factors() > kMaxFactors) {
    throw Error("a table has at most {} factors, and this one has {}", kMaxFactors,
                table.factors());
  }
  if (rows > kMaxInstruments || table.ByteSizeLong() > kMaxTableBytes) {
    throw Error(
        "a table has at most {} symbols and {} bytes, and this one has {} and {}; leave out some "
        "symbols or factors",
        kMaxInstruments, kMaxTableBytes, rows, table.ByteSizeLong());
  }
  const auto is_weight = [](std::uint32_t x) { return x >= 1 && x <= kMaxWeight; };
  if (table.weights_size() != table.symbols_size() || table.gains_size() != table.symbols_size() ||
      table.loadings().size() != rows * table.factors() ||
      !std::ranges::all_of(table.weights(), is_weight) ||
      !std::ranges::all_of(table.gains(), is_weight) || (rows > 0 && table.symbols(0).empty()) ||
      std::ranges::adjacent_find(table.symbols(), std::greater_equal{}) != table.symbols().end()) {
    throw Error("the table of factors is malformed");
  }
}

}  // namespace comove::factors
