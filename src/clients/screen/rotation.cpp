#include "screen/rotation.hpp"

#include <algorithm>
#include <vector>

namespace comove::screen {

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
