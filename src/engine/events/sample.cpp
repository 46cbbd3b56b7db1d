#include "events/sample.hpp"

#include <algorithm>
#include <optional>
#include <unordered_map>

namespace comove::events {
namespace {

std::uint32_t short_key(const Symbols& symbols, Vertex v) {
  return static_cast<std::uint32_t>(symbols.keys[v]);
}

bool overlap(const auto& a, const auto& b) {
  const auto shared =
      std::ranges::count_if(a, [&](std::uint32_t x) { return std::ranges::binary_search(b, x); });
  return 3 * shared > std::min(a.size(), b.size());
}

}  // namespace

Clique sample_of(Clique members, const Symbols& symbols, std::ptrdiff_t size) {
  const auto end = members.begin() + std::min(std::ssize(members), size);
  std::ranges::nth_element(members, end, {}, [&](Vertex v) { return symbols.keys[v]; });
  members.erase(end, members.end());
  std::ranges::sort(members);
  return members;
}

void write_sample(const Clique& sample, const Symbols& symbols, wire::Trend& trend) {
  for (const Vertex v : sample) trend.add_keys(short_key(symbols, v));
  std::ranges::sort(*trend.mutable_keys());
}

std::vector<Clique> find_samples(std::span<const wire::Trend* const> trends,
                                 const Symbols& symbols) {
  std::unordered_map<std::uint32_t, std::optional<Vertex>> slots;
  for (const wire::Trend* trend : trends) {
    for (const std::uint32_t key : trend->keys()) slots.try_emplace(key);
  }
  for (Vertex v = 0; v < symbols.keys.size() && !slots.empty(); ++v) {
    if (const auto found = slots.find(short_key(symbols, v)); found != slots.end())
      found->second = v;
  }
  std::vector<Clique> samples;
  for (const wire::Trend* trend : trends) {
    Clique& sample = samples.emplace_back();
    for (const std::uint32_t key : trend->keys()) {
      if (const std::optional<Vertex> slot = slots.at(key)) sample.push_back(*slot);
    }
  }
  return samples;
}

bool is_same_sample(const wire::Trend& a, const wire::Trend& b) {
  return overlap(a.keys(), b.keys()) || overlap(a.slots(), b.slots());
}

}  // namespace comove::events
