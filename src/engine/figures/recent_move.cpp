#include "figures/recent_move.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "view/fit.hpp"

namespace comove {

std::optional<double> recent_move(std::span<const double> series, std::size_t horizon,
                                  const std::vector<bool>& idle) {
  // A variance under this share of the whole series' is rounding.
  constexpr double kRounding = 1e-12;
  const auto older = series.first(series.size() - std::min(series.size(), kMovePeriods * horizon));
  std::vector<double> before(older.begin(), idle.empty() ? older.end() : older.begin());
  for (std::size_t t = 0; t < older.size() && !idle.empty(); ++t) {
    if (!idle[t]) before.push_back(older[t]);
  }
  if (before.size() < (kPeriodsForAMove - kMovePeriods) * horizon) return std::nullopt;
  const auto count = static_cast<double>(before.size());
  const double mean = std::reduce(before.begin(), before.end()) / count;
  for (double& x : before) x -= mean;
  const double squares = dot(before, before);
  if (squares <= kRounding * dot(series, series)) return std::nullopt;

  double sum = 0;
  double furthest = 0;
  for (std::size_t periods = 1; periods <= kMovePeriods; ++periods) {
    sum += series[series.size() - 1 - (periods - 1) * horizon] - mean;
    const double move = sum / std::sqrt(static_cast<double>(periods) * squares / (count - 1));
    if (std::abs(move) > std::abs(furthest)) furthest = move;
  }
  return furthest;
}

}  // namespace comove
