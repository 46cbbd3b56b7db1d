#include "round/two_sides.hpp"

#include <algorithm>
#include <iterator>

#include "view/sides.hpp"
#include "view/statistics.hpp"
#include "wire/sides.hpp"

namespace comove {
namespace {

std::vector<Vertex> all_falling(const Window& window, std::span<const Clique> groups) {
  std::vector<Vertex> all;
  for (const Clique& group : groups) {
    std::ranges::copy(falling_side(window, group), std::back_inserter(all));
  }
  std::ranges::sort(all);
  return all;
}

}  // namespace

TwoSides::TwoSides(const Window& window, std::span<const Clique> groups)
    : falling_(all_falling(window, groups)),
      aligned_(falling_.empty() ? window : window.with_negated(falling_)) {}

void TwoSides::describe(std::span<const Vertex> members, wire::Group& group) const {
  std::vector<Vertex> rising;
  std::vector<Vertex> falling;
  for (std::size_t i = 0; i < members.size(); ++i) {
    const bool falls = std::ranges::binary_search(falling_, members[i]);
    (falls ? falling : rising).push_back(members[i]);
    if (falls) wire::mark_falling(group, i);
  }
  if (!rising.empty()) group.set_rising_bp(static_cast<float>(return_bp(aligned_, rising)));
  if (!falling.empty()) group.set_falling_bp(static_cast<float>(return_bp(aligned_, falling)));
}

}  // namespace comove
