#include "figures/recent_move.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "view/fit.hpp"

namespace comove {

std::vector<double> time_of_day_weights(const Window& window) {
  if (window.view().residual()) return {};  // Each step's residuals have the same size.
  const auto places = window.places();
  const auto newest = std::ranges::find_if(places.rbegin(), places.rend(),
                                           [](const Place& place) { return place.scale != 0; });
  if (window.step().usual().days() == 0 || newest == places.rend()) return {};
  // A place at which the market was closed goes by the next at which it was open.
  std::vector<double> scales(places.size());
  double scale = newest->scale;
  for (std::size_t t = places.size(); t-- > 0;) {
    if (places[t].scale != 0) scale = places[t].scale;
    scales[t] = scale;
  }
  const std::size_t horizon = window.view().horizon();
  std::vector<double> weights(places.size());
  for (std::size_t t = 0; horizon > 1 && t < places.size(); ++t) {
    const std::size_t steps = std::min(horizon, t + 1);
    const auto own = std::span<const double>(scales).subspan(t + 1 - steps, steps);
    weights[t] = std::sqrt(dot(own, own) / static_cast<double>(steps));
  }
  std::ranges::transform(horizon > 1 ? weights : scales, weights.begin(),
                         [](double x) { return 1 / x; });
  return weights;
}

std::optional<double> recent_move(std::span<const double> series, std::size_t horizon,
                                  const std::vector<bool>& idle, std::span<const double> weights) {
  thread_local std::vector<double> weighted;
  if (!weights.empty()) {
    weighted.resize(series.size());
    std::ranges::transform(series, weights, weighted.begin(), std::multiplies{});
    series = weighted;
  }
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
