#include "generator/roster.hpp"

#include <fmt/format.h>

#include "generator/draws.hpp"

namespace comove::generator {

Roster::Roster(std::span<const Listing> listings, double churn, Random random)
    : churn_(churn), random_(random) {
  for (const Listing& listing : listings) places_.push_back({.symbol = add(listing.symbol)});
}

void Roster::churn(std::int64_t second) {
  owed_ += churn_;
  const auto due = static_cast<std::size_t>(owed_);
  if (due == 0) return;
  owed_ -= static_cast<double>(due);
  std::vector<std::uint32_t> candidates;
  for (std::uint32_t i = 0; i < places_.size(); ++i) {
    if (places_[i].kept_until <= second) candidates.push_back(i);
  }
  for (const std::uint32_t instrument : sample(random_, std::move(candidates), due)) {
    // The first listings hold no digits, so a number makes a symbol that has never been used.
    Place& place = places_[instrument];
    place.symbol = add(fmt::format("{}{}", symbols_[instrument], ++place.listings));
  }
}

void Roster::keep(std::span<const std::uint32_t> instruments, std::int64_t until) {
  for (const std::uint32_t instrument : instruments) places_[instrument].kept_until = until;
}

void Roster::name(std::span<Quote> quotes) const {
  // Without churn, each instrument's number is that of its symbol already.
  if (churn_ == 0) return;
  for (Quote& quote : quotes) quote.symbol = places_[index(quote.symbol)].symbol;
}

SymbolId Roster::add(std::string symbol) {
  symbols_.push_back(std::move(symbol));
  return static_cast<SymbolId>(symbols_.size() - 1);
}

const std::string& Roster::symbol_of(std::uint32_t instrument) const {
  return symbols_[index(places_[instrument].symbol)];
}

}  // namespace comove::generator
