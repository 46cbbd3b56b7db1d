#include "figures/usual_correlation.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/random.hpp"
#include "figures/usual_series.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

/// Groups that come and go are known again for a while.
constexpr std::size_t kMostKnown = 64;

std::optional<double> mean_correlation(std::span<const UsualSeries::Series* const> members) {
  thread_local std::vector<std::int32_t> together;
  together.clear();
  double varying = 0;
  double own = 0;
  for (const UsualSeries::Series* member : members) {
    if (member->values.empty()) continue;
    ++varying;
    own += member->squares;
    together.resize(member->values.size());
    vectorised([out = std::span(together), in = member->values.data()] {
      for (std::size_t i = 0; i < out.size(); ++i) out[i] += in[i];
    });
  }
  if (varying < 2 || 2 * varying <= static_cast<double>(members.size())) return std::nullopt;
  // The square of the sum is the sum of all the products, each member's own included.
  const auto all = static_cast<double>(vectorised([sums = std::span(together)] {
    std::int64_t squares = 0;
    for (const std::int64_t sum : sums) squares += sum * sum;
    return squares;
  }));
  const double pairs = varying * (varying - 1);
  return std::clamp((all - own) / (pairs * UsualSeries::kUnit * UsualSeries::kUnit), -1.0, 1.0);
}

}  // namespace

std::optional<double> usual_correlation(const usual::PastPtr& past,
                                        std::span<const std::uint64_t> keys, const wire::View& view,
                                        std::int64_t step_s) {
  return mean_correlation(UsualSeries::of(past)->find(keys, view, step_s));
}

void UsualCorrelations::state(const Window& window, std::span<const Clique> groups,
                              wire::Result& result) {
  const usual::PastPtr& past = window.past();
  const wire::View& view = window.view();
  if (!past || view.residual()) return;
  std::shared_ptr<UsualSeries> series = series_.lock();
  if (!series || !series->is_of(past)) {
    series_ = series = UsualSeries::of(past);
    known_.clear();
  }
  result.set_usual_days(past->days());
  thread_local std::vector<std::uint64_t> keys;
  for (int g = 0; const Clique& members : groups) {
    keys.clear();
    for (const Vertex v : members) keys.push_back(window.symbols().keys[v]);
    if (keys.size() > kMostUsualMembers) {
      std::ranges::nth_element(keys, keys.begin() + kMostUsualMembers);
      keys.resize(kMostUsualMembers);
    }
    const std::uint64_t hash = std::transform_reduce(keys.begin(), keys.end(),
                                                     UsualSeries::kind_of(view), std::plus{}, mix);
    if (const auto found = std::ranges::find(known_, hash, &Known::hash); found != known_.end()) {
      std::rotate(found, found + 1, known_.end());
    } else {
      if (known_.size() == kMostKnown) known_.erase(known_.begin());
      known_.push_back({hash});
      if (const auto value =
              mean_correlation(series->find(keys, view, window.settings().step_s()))) {
        known_.back().thousandths = std::lround(1000 * *value);
      }
    }
    wire::Group& group = *result.mutable_groups(g++);
    if (const auto value = known_.back().thousandths) group.set_usual_correlation_e3(*value);
  }
}

}  // namespace comove
