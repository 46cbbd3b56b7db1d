// What the forms of a batch of quotes have in common.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <limits>

#include "base/error.hpp"
#include "base/quote.hpp"

namespace comove::quote_units {

inline constexpr std::uint32_t kMinDecimals = 2;
/// In billionths, by the number of decimals.
inline constexpr std::array<std::int64_t, 10> kUnits{
    1'000'000'000, 100'000'000, 10'000'000, 1'000'000, 100'000, 10'000, 1000, 100, 10, 1};
inline constexpr std::int64_t kCent = kUnits[kMinDecimals];

inline std::int64_t wrapping_add(std::uint64_t a, std::uint64_t b) { return a + b; }
inline std::int64_t wrapping_subtract(std::uint64_t a, std::uint64_t b) { return a - b; }
inline std::int64_t wrapping_multiply(std::uint64_t a, std::uint64_t b) { return a * b; }

/// Divides by a unit without a division: by the inverse of its odd part modulo 2^64.
struct Divider {
  constexpr Divider() = default;
  explicit constexpr Divider(std::int64_t unit)
      : twos(std::countr_zero(static_cast<std::uint64_t>(unit))),
        most(std::numeric_limits<std::int64_t>::max() / unit) {
    const std::uint64_t odd = unit >> twos;
    while (inverse * odd != 1) inverse *= 2 - inverse * odd;
  }

  /// False if there is a remainder, and `quotient` is then of no use.
  bool divide(std::int64_t nanos, std::int64_t& quotient) const {
    // Multiples of the unit, and no others, land between 0 and twice `most`.
    const std::uint64_t lifted = std::rotr(nanos * inverse + (most << twos), twos);
    quotient = wrapping_subtract(lifted, most);
    return lifted <= 2 * most || twos == 0;
  }

  std::uint64_t inverse = 1;
  int twos = 0;
  std::uint64_t most = 0;
};

inline constexpr auto kDividers = [] {
  std::array<Divider, kUnits.size()> dividers;
  for (std::size_t i = 0; i < kUnits.size(); ++i) dividers[i] = Divider(kUnits[i]);
  return dividers;
}();

/// The fewest decimals, from `decimals` up, that write both of the quote's prices.
inline std::uint32_t decimals_of(const Quote& quote, std::uint32_t decimals) {
  std::int64_t unused = 0;
  while (!kDividers[decimals].divide(quote.bid.nanos, unused) ||
         !kDividers[decimals].divide(quote.ask.nanos, unused)) {
    ++decimals;
  }
  return decimals;
}

/// For a price that has no more decimals than those.
inline std::int64_t in_units(std::int64_t nanos, std::uint32_t decimals) {
  return wrapping_multiply(nanos >> kDividers[decimals].twos, kDividers[decimals].inverse);
}

inline void set_prices(Quote& quote, std::int64_t bid, std::int64_t spread, std::int64_t unit) {
  quote.bid = {wrapping_multiply(bid, unit)};
  quote.ask = {wrapping_multiply(wrapping_add(bid, spread), unit)};
}

[[noreturn]] inline void throw_damaged() { throw Error("a stored batch of quotes is damaged"); }

[[noreturn]] inline void throw_undefined(std::uint64_t symbol, std::size_t symbols) {
  throw Error("a quote names symbol number {}, but only {} have been defined", symbol, symbols);
}

}  // namespace comove::quote_units
