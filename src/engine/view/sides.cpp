#include "view/sides.hpp"

#include <algorithm>
#include <array>
#include <cstdint>

#include "view/exact.hpp"

namespace comove {

std::vector<Vertex> falling_side(const Window& window, std::span<const Vertex> members) {
  if (members.empty()) return {};
  const std::vector<std::string>& names = window.symbols().names;
  const Vertex first =
      std::ranges::min(members, {}, [&](Vertex v) -> std::string_view { return names[v]; });
  std::array<std::vector<Vertex>, 2> sides;
  std::array<std::int64_t, 2> sums{};
  for (const Vertex v : members) {
    const std::size_t side = sum_of_products(window, first, v) < 0 ? 1 : 0;
    sides.at(side).push_back(v);
    for (const Place& place : window.places()) sums.at(side) += window.at(place, v);
  }
  return sides.at(sums[0] < sums[1] ? 0 : 1);
}

}  // namespace comove
