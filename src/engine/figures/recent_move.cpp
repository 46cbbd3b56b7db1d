#include "figures/recent_move.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "view/fit.hpp"

namespace comove {
namespace {

/// A step is loud at this many times a usual one.
constexpr double kLoud = 2;
/// Up to this size, a few loud steps can make a group by chance.
constexpr double kChanceSize = 10;

/// By place. One at which the market was closed goes by the next at which it was open, or else by
/// the last. Empty if it never was.
std::vector<double> scales_of(std::span<const Place> places) {
  const auto is_open = [](const Place& place) { return place.scale != 0; };
  const auto newest = std::find_if(places.rbegin(), places.rend(), is_open);
  if (newest == places.rend()) return {};
  std::vector<double> scales(places.size());
  double scale = newest->scale;
  for (std::size_t t = places.size(); t-- > 0;) {
    if (is_open(places[t])) scale = places[t].scale;
    scales[t] = scale;
  }
  return scales;
}

}  // namespace

RecentMoves::RecentMoves(const Window& window) : window_(window) {
  // Residuals have the same size at every time of day.
  if (window.step().usual().days() == 0 || window.view().residual()) return;
  scales_ = scales_of(window.places());
  if (scales_.empty()) return;
  days_ = window.step().usual().days();
  const std::size_t horizon = window.view().horizon();
  for (std::size_t t = scales_.size(); horizon > 1 && t-- > 0;) {
    const std::size_t steps = std::min(horizon, t + 1);
    const auto own = std::span<const double>(scales_).subspan(t + 1 - steps, steps);
    scales_[t] = std::sqrt(dot(own, own) / static_cast<double>(steps));
  }
  weights_.resize(scales_.size());
  std::ranges::transform(scales_, weights_.begin(), [](double x) { return 1 / x; });
}

/// Whether that step is loud every day, and the market is no louder than usual now.
bool RecentMoves::is_bell(Version version) const {
  const wire::Usual& now = window_.step().usual();
  if (now.size() >= kLoud * now.usual_size()) return false;
  const auto places = window_.places();
  const double own = scales_[std::ranges::find(places, version, &Place::version) - places.begin()];
  const auto quieter = std::ranges::count_if(scales_, [&](double x) { return kLoud * x <= own; });
  return 2 * quieter > std::ssize(scales_);
}

/// Groups are chosen by returns as they are, so at a loud time of day the newest steps choose those
/// who happened to move together in them. This is what those steps add to the variance by having
/// more than their share in that choice.
double RecentMoves::selection_variance(std::span<const double> scaled,
                                       const std::vector<bool>& idle) const {
  const std::size_t first = scaled.size() - kMovePeriods * window_.view().horizon();
  double count = static_cast<double>(scaled.size());
  double squares = dot(scales_, scales_);
  for (std::size_t t = 0; t < first && !idle.empty(); ++t) {
    if (!idle[t]) continue;
    --count;
    squares -= scales_[t] * scales_[t];
  }
  double excess = 0;
  for (std::size_t t = first; t < scaled.size(); ++t) {
    excess += scaled[t] * scaled[t] * (scales_[t] * scales_[t] / squares - 1 / count);
  }
  return std::max(excess, 0.0);
}

std::optional<double> RecentMoves::of(const Cohesion& group, std::size_t size,
                                      const std::vector<bool>& idle) const {
  // A variance under this share of the whole series' is rounding.
  constexpr double kRounding = 1e-12;
  const std::size_t horizon = window_.view().horizon();
  std::span<const double> series = group.together;
  thread_local std::vector<double> scaled;
  if (days_ > 0 && !series.empty()) {
    if (group.rests_on && is_bell(*group.rests_on)) return std::nullopt;
    scaled.resize(series.size());
    std::ranges::transform(series, weights_, scaled.begin(), std::multiplies{});
    series = scaled;
  }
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
  double variance = squares / (count - 1);
  if (days_ > 0) {
    const double chance = std::min(1.0, kChanceSize / static_cast<double>(size));
    variance += chance * selection_variance(series, idle);
  }

  double sum = 0;
  double furthest = 0;
  for (std::size_t periods = 1; periods <= kMovePeriods; ++periods) {
    sum += series[series.size() - 1 - (periods - 1) * horizon] - mean;
    const double move = sum / std::sqrt(static_cast<double>(periods) * variance);
    if (std::abs(move) > std::abs(furthest)) furthest = move;
  }
  return furthest;
}

}  // namespace comove
