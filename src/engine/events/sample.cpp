#include "events/sample.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>
#include <optional>

namespace comove::events {
namespace {

std::uint32_t short_key(const Symbols& symbols, Vertex v) {
  return static_cast<std::uint32_t>(symbols.keys[v]);
}

bool overlap(const auto& a, const auto& b) {
  // Most samples share nothing, which the keys' last bits show.
  std::bitset<1024> ends;
  for (const std::uint32_t x : b) ends[x % ends.size()] = true;
  const auto shared = std::ranges::count_if(a, [&](std::uint32_t x) {
    return ends[x % ends.size()] && std::ranges::binary_search(b, x);
  });
  return 3 * shared > std::min(a.size(), b.size());
}

}  // namespace

Clique sample_of(Clique members, const Symbols& symbols, std::ptrdiff_t size) {
  if (std::ssize(members) > size) {
    const auto key = [&](Vertex v) { return symbols.keys[v]; };
    std::ranges::nth_element(members, members.begin() + size, {}, key);
    members.resize(size);
  }
  std::ranges::sort(members);
  return members;
}

void write_sample(const Clique& sample, const Symbols& symbols, wire::Trend& trend) {
  trend.mutable_keys()->Reserve(static_cast<int>(sample.size()));
  for (const Vertex v : sample) trend.add_keys(short_key(symbols, v));
  std::ranges::sort(*trend.mutable_keys());
}

std::vector<Clique> find_samples(std::span<const wire::Trend* const> trends,
                                 const Symbols& symbols) {
  absl::flat_hash_map<std::uint32_t, std::optional<Vertex>> slots(trends.size() * kSampled);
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
    sample.reserve(trend->keys_size());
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
