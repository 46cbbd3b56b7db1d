#include "market/past_prices.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/quote.hpp"

namespace comove {
namespace {

std::uint64_t key_of(std::string_view symbol) { return XXH3_64bits(symbol.data(), symbol.size()); }

}  // namespace

PastPrices::PastPrices(const wire::BookState& state) {
  for (int age = 0; age < std::min<int>(state.past_prices_size(), generations_.size()); ++age) {
    const wire::PastPrices& stored = state.past_prices(age);
    for (int i = 0; i < std::min(stored.keys_size(), stored.prices_size()); ++i) {
      generations_[age].emplace_hint(generations_[age].end(), stored.keys(i), stored.prices(i));
    }
  }
}

void PastPrices::save(wire::BookState& state) const {
  for (const auto& generation : generations_) {
    wire::PastPrices& stored = *state.add_past_prices();
    for (const auto& [key, price] : generation) {
      stored.add_keys(key);
      stored.add_prices(price);
    }
  }
}

void PastPrices::remember(std::string_view symbol, std::int64_t price) {
  auto& [newer, older] = generations_;
  if (newer.size() == kMaxInstruments) older = std::exchange(newer, {});
  newer[key_of(symbol)] = price;
}

std::int64_t PastPrices::take(std::string_view symbol) {
  const std::uint64_t key = key_of(symbol);
  for (auto& generation : generations_) {
    if (const auto found = generation.extract(key)) return found.mapped();
  }
  return 0;
}

}  // namespace comove
