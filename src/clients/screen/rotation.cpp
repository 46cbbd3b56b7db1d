#include "screen/rotation.hpp"

#include <algorithm>
#include <cstdint>
#include <functional>
#include <numeric>

namespace comove::screen {
namespace {

constexpr std::uint32_t kFnvBasis = 2166136261;

/// FNV-1a, which any client can have in a line.
std::uint32_t hash_of(std::string_view text, std::uint32_t hash = kFnvBasis) {
  for (const char each : text) hash = (hash ^ static_cast<unsigned char>(each)) * 16777619;
  return hash;
}

}  // namespace

std::vector<std::size_t> order_for(std::string_view view, std::span<const std::string> addresses) {
  const std::string_view name = view.substr(0, view.find('@'));
  std::vector<std::uint32_t> ranks;
  ranks.reserve(addresses.size());
  for (const std::string& address : addresses) {
    // Names and addresses that differ only at their ends would otherwise be ranked alike.
    ranks.push_back(hash_of(name, hash_of(address, hash_of(name, hash_of(address)))));
  }
  std::vector<std::size_t> order(addresses.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::less{}, [&](std::size_t place) { return ranks[place]; });
  return order;
}

std::vector<std::size_t> first_choices(std::span<const std::string> zones, std::size_t first,
                                       std::size_t links) {
  std::vector<std::size_t> taken{first % zones.size()};
  while (taken.size() < std::min(links, zones.size())) {
    taken.push_back(next_publisher(zones, taken.back(), taken, 0));
  }
  return taken;
}

std::size_t next_publisher(std::span<const std::string> zones, std::size_t last,
                           std::span<const std::size_t> taken, std::size_t failures) {
  std::vector<std::size_t> free;
  std::vector<std::size_t> elsewhere;
  for (std::size_t step = 1; step <= zones.size(); ++step) {
    const std::size_t next = (last + step) % zones.size();
    if (std::ranges::count(taken, next) > 0) continue;
    free.push_back(next);
    const auto is_beside = [&](std::size_t other) { return zones[other] == zones[next]; };
    if (std::ranges::none_of(taken, is_beside)) elsewhere.push_back(next);
  }
  return elsewhere.empty() || failures > elsewhere.size() ? free.front() : elsewhere.front();
}

std::optional<std::size_t> advised_publisher(std::span<const std::string> zones, std::size_t own,
                                             std::span<const std::size_t> taken,
                                             std::span<const std::size_t> advised) {
  for (const std::size_t next : advised) {
    const auto rules_out = [&](std::size_t other) {
      return other == next || (zones[other] == zones[next] && zones[other] != zones[own]);
    };
    if (next != own && std::ranges::none_of(taken, rules_out)) return next;
  }
  return {};
}

}  // namespace comove::screen
