#include "arena/watched_pairs.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "arena/drift.hpp"

namespace comove {
namespace {

/// A new sweep may take this many steps.
constexpr std::size_t kStepsToRenew = 3;
/// Most pairs of a slot that has drifted further would have to be settled.
constexpr float kMostSize = 0.25F;

/// How much there is to do beside the weak pairs, by the slot.
struct Burden {
  double strays;
  /// Pairs whose change is worked out, and those of them that have to be settled.
  double looks;
  double fallen;
};
/// With the first it is worn, and with the second a sweep is better. A sweep's cost for each slot
/// grows with their number, and beyond the third so do the pairs that it takes to wear it.
constexpr Burden kWorn{.strays = 0.01, .looks = 1000, .fallen = 2};
constexpr Burden kMost{.strays = 0.1, .looks = HUGE_VAL, .fallen = 100};
constexpr double kFewSlots = 20'000;

constexpr std::size_t kTaskLists = 8;
constexpr std::size_t kFetchAhead = 4;

std::size_t count_all(std::span<const std::vector<Edge>> lists) {
  return std::transform_reduce(lists.begin(), lists.end(), std::size_t{0}, std::plus{},
                               [](const auto& list) { return list.size(); });
}

/// Settles pairs of places from the returns.
void keep_missing(std::vector<Edge>& pairs, std::span<const Vertex> slots,
                  const SlotSeries& series) {
  std::size_t kept = 0;
  for (std::size_t i = 0; i < pairs.size(); ++i) {
    const Edge later = pairs[std::min(i + kFetchAhead, pairs.size() - 1)];
    series.prefetch(slots[later.a]);
    series.prefetch(slots[later.b]);
    if (!series.are_linked(slots[pairs[i].a], slots[pairs[i].b])) pairs[kept++] = pairs[i];
  }
  pairs.resize(kept);
}

}  // namespace

WatchedPairs::WatchedPairs(const SlotSeries& series, Swept swept)
    : swept_(std::move(swept)), window_(series.shared_window()) {
  for (const Vertex v : swept_.slots) loadings_.push_back(series.loading(v));
}

void WatchedPairs::measure(const SlotSeries& series, Crew& crew, const std::stop_token& stop) {
  if (!is_measured_ && series.shared_window() == window_)
    is_measured_ = swept_.measure(series, kMargin, crew, stop);
}

bool WatchedPairs::is_due(const Window& window) const {
  return is_worn_ || !places_between(*window_, window, kMostSteps - kStepsToRenew);
}

std::optional<NearClique> WatchedPairs::near_clique(const SlotSeries& series, Crew& crew) {
  const Window& window = series.window();
  const std::optional<std::size_t> shift = places_between(*window_, window, kMostSteps);
  is_worn_ = true;
  if (!shift || window.instruments() < window_->instruments() ||
      window.threshold_e4() != window_->threshold_e4()) {
    return std::nullopt;
  }
  const Drift drift(*window_, loadings_, swept_.slots, series, *shift, kMostSize, crew);
  const auto per_slot = [&](std::size_t count) {
    return static_cast<double>(count) / static_cast<double>(swept_.slots.size() + 1);
  };
  if (per_slot(drift.strays().size()) > kMost.strays) return std::nullopt;

  // A weak pair that has fallen far may be among the fallen too, so it goes with those.
  const std::size_t tasks = count_pieces(swept_.pairs.size(), kTaskLists);
  std::vector<std::vector<Edge>> missing(tasks);
  std::vector<std::vector<Edge>> doubtful(tasks + drift.parts());
  const auto most_fallen = static_cast<std::size_t>(kMost.fallen * kTile);
  crew.for_each(doubtful.size(), [&](std::size_t task) {
    if (task >= tasks) {
      doubtful[task] = drift.fallen(task - tasks, kMargin, most_fallen);
      return;
    }
    for (const auto& pairs : piece<std::vector<WeakPair>>(swept_.pairs, task, kTaskLists)) {
      for (const WeakPair& pair : pairs) {
        const auto [a, b] = pair.places;
        if (pair.excess > drift.most_fall(a) + drift.most_fall(b)) continue;
        const float change = drift.change(a, b);
        const float error = drift.error(a) + drift.error(b);
        if (pair.excess + change > error) continue;
        const bool is_sure = pair.excess + change < -error && change > 3 * error - kMargin;
        (is_sure ? missing : doubtful)[task].push_back(pair.places);
      }
    }
  });
  const auto fallen = std::span(doubtful).subspan(tasks);
  if (std::ranges::any_of(fallen, [&](const auto& some) { return some.size() > most_fallen; }))
    return std::nullopt;
  const double scale = std::max(1.0, static_cast<double>(swept_.slots.size()) / kFewSlots);
  is_worn_ = per_slot(drift.strays().size()) > kWorn.strays ||
             per_slot(drift.count_looks(kMargin)) > scale * kWorn.looks ||
             per_slot(count_all(fallen)) > scale * kWorn.fallen;
  crew.for_each(doubtful.size(),
                [&](std::size_t task) { keep_missing(doubtful[task], swept_.slots, series); });

  NearClique near{.slots = swept_.slots, .strays = drift.strays()};
  for (const auto& some : doubtful)
    near.missing.insert(near.missing.end(), some.begin(), some.end());
  const auto key = [](Edge pair) { return std::pair(pair.a, pair.b); };
  std::ranges::sort(near.missing, {}, key);
  near.missing.erase(std::ranges::unique(near.missing, {}, key).begin(), near.missing.end());
  for (const auto& some : missing)
    near.missing.insert(near.missing.end(), some.begin(), some.end());
  return near;
}

}  // namespace comove
