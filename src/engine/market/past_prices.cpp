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
      const Past past{stored.prices(i),
                      i < stored.time_ns_size() ? stored.time_ns(i) : Tick::kNever};
      generations_[age].emplace_hint(generations_[age].end(), stored.keys(i), past);
      newest_ns_ = std::max(newest_ns_, past.time_ns);
    }
  }
}

void PastPrices::save(wire::BookState& state) const {
  for (const auto& generation : generations_) {
    wire::PastPrices& stored = *state.add_past_prices();
    for (const auto& [key, past] : generation) {
      stored.add_keys(key);
      stored.add_prices(past.price);
      stored.add_time_ns(past.time_ns);
    }
  }
}

void PastPrices::remember(std::string_view symbol, Past past) {
  auto& [newer, older] = generations_;
  if (newer.size() == kMaxInstruments) older = std::exchange(newer, {});
  newer[key_of(symbol)] = past;
  newest_ns_ = std::max(newest_ns_, past.time_ns);
}

PastPrices::Past PastPrices::find(std::string_view symbol) const {
  const std::uint64_t key = key_of(symbol);
  for (const auto& generation : generations_) {
    if (const auto found = generation.find(key); found != generation.end()) return found->second;
  }
  return {};
}

std::uint32_t PastPrices::count_since(std::int64_t time_ns) const {
  if (newest_ns_ < time_ns) return 0;
  std::uint32_t count = 0;
  for (const auto& generation : generations_) {
    for (const auto& [key, past] : generation) count += past.time_ns >= time_ns ? 1 : 0;
  }
  return count;
}

PastPrices::Past PastPrices::take(std::string_view symbol) {
  const std::uint64_t key = key_of(symbol);
  for (auto& generation : generations_) {
    if (const auto found = generation.extract(key)) return found.mapped();
  }
  return {};
}

}  // namespace comove
