#include "figures/usual_series.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/symbol_key.hpp"
#include "view/fit.hpp"
#include "view/robust.hpp"

namespace comove {
namespace {

constexpr std::size_t kLeastReturns = 30;
/// At a step under a minute, where every group of every view may change each second.
constexpr std::size_t kMostQuickReturns = 512;
/// What is left of a series is rounding, if it has less than this share of its squares.
constexpr double kRounding = 1e-4;
constexpr std::size_t kValuesInALine = 32;

void centre(std::span<double> series) {
  const double sum = std::accumulate(series.begin(), series.end(), 0.0);
  for (double& x : series) x -= sum / static_cast<double>(series.size());
}

}  // namespace

std::shared_ptr<UsualSeries> UsualSeries::of(const usual::PastPtr& past) {
  static std::mutex mutex;
  static std::vector<std::shared_ptr<UsualSeries>> all;
  const std::scoped_lock lock(mutex);
  std::erase_if(all, [](const auto& each) { return each->past_.expired(); });
  const auto found = std::ranges::find_if(all, [&](const auto& each) { return each->is_of(past); });
  return found != all.end() ? *found : all.emplace_back(std::make_shared<UsualSeries>(past));
}

std::uint64_t UsualSeries::kind_of(const wire::View& view) {
  return mix(4 * view.horizon() + (view.robust() ? 2 : 0) + (view.market_neutral() ? 1 : 0));
}

const UsualSeries::Basis& UsualSeries::basis_of(std::size_t horizon, std::int64_t step_s) {
  const std::scoped_lock lock(mutex_);
  const auto [found, is_new] = bases_.try_emplace(horizon);
  Basis& basis = found->second;
  if (!is_new) return basis;
  const auto samples = past_.lock()->samples();
  std::vector<std::uint32_t> ends;
  for (std::size_t end = horizon - 1; end < samples.size(); ++end) {
    const std::int64_t apart = samples[end].version - samples[end + 1 - horizon].version;
    if (std::cmp_equal(apart / step_s + 1, horizon)) ends.push_back(end);
  }
  if (ends.size() < kLeastReturns) return basis;
  const std::size_t count = step_s < 60 ? std::min(ends.size(), kMostQuickReturns) : ends.size();
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t end = basis.ends.emplace_back(ends[i * ends.size() / count]);
    double& sum = basis.market.emplace_back();
    for (const usual::Sample& step : samples.subspan(end + 1 - horizon, horizon)) {
      sum += static_cast<double>(step.market);
    }
  }
  centre(basis.market);
  const double length = std::sqrt(dot(basis.market, basis.market));
  for (double& x : basis.market) x = length > 0 ? x / length : 0;
  return basis;
}

std::unique_ptr<UsualSeries::Series> UsualSeries::make(std::uint64_t key, const wire::View& view,
                                                       std::int64_t step_s) {
  auto made = std::make_unique<Series>();
  const usual::PastPtr past = past_.lock();
  const std::size_t horizon = std::max(view.horizon(), 1U);
  const Basis& basis = basis_of(horizon, step_s);
  std::vector<float> steps(past->samples().size());
  if (basis.ends.empty() || !past->read(key, steps)) return made;
  std::vector<std::int32_t> returns(basis.ends.size());
  std::ranges::transform(basis.ends, returns.begin(), [&](std::size_t end) {
    const auto own = std::span(steps).subspan(end + 1 - horizon, horizon);
    return static_cast<std::int32_t>(std::accumulate(own.begin(), own.end(), 0.0));
  });
  const std::int32_t cap =
      view.robust() ? robust_cap(median_size(returns), kReturnLimit) : kReturnLimit;
  std::vector<double> series(returns.size());
  std::ranges::transform(returns, series.begin(), [&](auto x) { return std::clamp(x, -cap, cap); });
  const double whole = dot(series, series);
  centre(series);
  const double loading = view.market_neutral() ? dot(series, basis.market) : 0;
  for (std::size_t i = 0; i < series.size(); ++i) series[i] -= loading * basis.market[i];
  const double left = dot(series, series);
  if (left <= kRounding * whole) return made;

  made->values.resize(series.size());
  for (std::size_t i = 0; double& x : series) {
    x *= kUnit / std::sqrt(left);
    x = made->values[i++] = static_cast<std::int16_t>(x + std::copysign(0.5, x));
  }
  made->squares = dot(series, series);
  return made;
}

std::atomic<const UsualSeries::Series*>& UsualSeries::slot_of(std::uint64_t id) {
  for (std::size_t at = id % kSlots;; at = (at + 1) % kSlots) {
    const Series* held = slots_[at].load(std::memory_order_acquire);
    if (held == nullptr || held->id == id) return slots_[at];
  }
}

std::span<const UsualSeries::Series* const> UsualSeries::find(std::span<const std::uint64_t> keys,
                                                              const wire::View& view,
                                                              std::int64_t step_s) {
  thread_local std::vector<const Series*> found;
  thread_local std::vector<std::unique_ptr<Series>> unkept;
  found.clear();
  unkept.clear();
  const std::uint64_t kind = kind_of(view);
  for (const std::uint64_t key : keys) {
    hwy::Prefetch(slots_[fold_hash(kind, key) % kSlots].load(std::memory_order_relaxed));
  }
  for (const std::uint64_t key : keys) {
    const std::uint64_t id = fold_hash(kind, key);
    const Series* series = slot_of(id).load(std::memory_order_acquire);
    // Another thread may have filled an empty slot meanwhile.
    if (series == nullptr || series->id != id) {
      std::unique_ptr<Series> made = make(key, view, step_s);
      made->id = id;
      series = made.get();
      const std::scoped_lock lock(mutex_);
      const bool is_kept =
          slot_of(id) == nullptr && 2 * kept_.size() < kSlots && bytes_ < kMostBytes;
      if (is_kept) {
        bytes_ += made->values.size() * sizeof(std::int16_t);
        slot_of(id).store(series, std::memory_order_release);
      }
      (is_kept ? kept_ : unkept).push_back(std::move(made));
    }
    const std::size_t first_values = std::min(series->values.size(), kMostQuickReturns);
    for (std::size_t i = 0; i < first_values; i += kValuesInALine)
      hwy::Prefetch(&series->values[i]);
    found.push_back(series);
  }
  return found;
}

}  // namespace comove
