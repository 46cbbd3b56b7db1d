#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/quote.hpp"
#include "base/random.hpp"
#include "generator/listing.hpp"

namespace comove::generator {

/// Which symbol each of the model's instruments trades under. When one is delisted, a new listing
/// takes over its part in the model, so the market keeps its size and its density.
class Roster {
 public:
  /// `churn` is the number of delistings in a second, and may be a fraction.
  Roster(std::span<const Listing> listings, double churn, Random random);

  /// Makes the delistings of this second. Call it once for each, in order.
  void churn(std::int64_t second);

  /// None of `instruments` is delisted before the second `until`.
  void keep(std::span<const std::uint32_t> instruments, std::int64_t until);

  /// Takes quotes that give an instrument's number, and puts its present symbol in place of that.
  void name(std::span<Quote> quotes) const;

  /// Adds a symbol that belongs to no instrument.
  SymbolId add(std::string symbol);

  const std::string& symbol_of(std::uint32_t instrument) const;

  /// Every symbol so far, by SymbolId.
  std::span<const std::string> symbols() const { return symbols_; }

 private:
  struct Place {
    SymbolId symbol{};
    std::uint32_t listings = 1;
    std::int64_t kept_until = 0;
  };

  double churn_;
  double owed_ = 0;
  Random random_;
  std::vector<Place> places_;
  std::vector<std::string> symbols_;
};

}  // namespace comove::generator
