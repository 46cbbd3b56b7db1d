#include "view/statistics.hpp"

#include <vector>

#include "view/moves.hpp"

namespace comove {

std::optional<double> correlation(const Window& window, Vertex a, Vertex b) {
  const Loading x = loading(window, a);
  const Loading y = loading(window, b);
  if (x.spread == 0 || y.spread == 0) return std::nullopt;
  return correlation(window, a, x, b, y, sum_of_products(window, a, b));
}

double return_bp(const Window& window, std::span<const Vertex> members) {
  std::vector<Growth> changes(members.size());
  for (std::size_t i = 0; i < members.size(); ++i) changes[i] = window.price_change(members[i]);
  return group_move_bp(changes);
}

}  // namespace comove
