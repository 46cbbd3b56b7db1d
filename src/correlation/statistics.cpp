#include "correlation/statistics.hpp"

#include <algorithm>
#include <vector>

#include "correlation/exact.hpp"

namespace comove {

std::optional<double> correlation(const Window& window, Vertex a, Vertex b) {
  const Loading x = loading(window, a);
  const Loading y = loading(window, b);
  if (x.spread == 0 || y.spread == 0) return std::nullopt;
  return correlation(x, y, sum_of_products(window, a, b));
}

double mean_correlation(const Window& window, std::span<const Vertex> members) {
  if (members.size() < 2) return 0;
  // The variance of the sum of the standardised members is the sum of all their correlations,
  // each member's own 1 included.
  std::vector<double> weights;
  double mean = 0;
  double market = 0;
  double varying = 0;
  for (const Vertex v : members) {
    const Loading x = loading(window, v);
    weights.push_back(x.spread == 0 ? 0 : 1 / x.spread);
    mean += x.mean * weights.back();
    market += x.market * weights.back();
    varying += x.spread == 0 ? 0 : 1;
  }
  double squares = 0;
  for (const SlicePtr& slice : window.slices()) {
    double sum = 0;
    for (std::size_t i = 0; i < members.size(); ++i) sum += (*slice)[members[i]] * weights[i];
    squares += sum * sum;
  }
  const auto pairs = static_cast<double>(members.size() * (members.size() - 1));
  return std::clamp((squares - mean * mean - market * market - varying) / pairs, -1.0, 1.0);
}

double return_bp(const Window& window, std::span<const Vertex> members) {
  if (members.empty()) return 0;
  std::int64_t sum = 0;
  for (const SlicePtr& slice : window.step_slices()) {
    for (const Vertex v : members) sum += (*slice)[v];
  }
  return static_cast<double>(sum) / (1000.0 * static_cast<double>(members.size()));
}

}  // namespace comove
