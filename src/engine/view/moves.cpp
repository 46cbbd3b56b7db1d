#include "view/moves.hpp"

#include <algorithm>
#include <numeric>

namespace comove {

double move_bp(Growth growth) {
  // No two prices are further apart, but returns that were rounded to their limit can add up so.
  constexpr double kLargestLogarithm = 42;
  return 1e4 * std::expm1(std::min(static_cast<double>(growth) / 1e7, kLargestLogarithm));
}

double group_move_bp(std::span<Growth> members) {
  if (members.empty()) return 0;
  const auto middle = members.begin() + std::ssize(members) / 2;
  std::ranges::nth_element(members, middle);
  const Growth upper = *middle;
  if (members.size() % 2 == 1) return move_bp(upper);
  const Growth lower = *std::max_element(members.begin(), middle);
  if (members.size() == 2) return move_bp(std::abs(lower) <= std::abs(upper) ? lower : upper);
  return std::midpoint(move_bp(lower), move_bp(upper));
}

}  // namespace comove
