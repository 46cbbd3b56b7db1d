#include "roles/gateway/lists/placement.hpp"

#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>
#include <utility>

namespace comove::placement {
namespace {

constexpr std::size_t kCopies = 2;
/// A move must leave the new judge's load this far below the old one's, since costs are noisy.
constexpr double kWorthMoving = 0.9;

class Loads {
 public:
  explicit Loads(std::span<const Judge> judges) : judges_(judges), used_(judges.size()) {
    for (std::size_t judge = 0; judge < judges.size(); ++judge) {
      const auto same = std::ranges::find(judges, judges[judge].zone, &Judge::zone);
      zones_.push_back(same - judges.begin());
    }
  }

  void count(const View& view, std::size_t judge, double sign) {
    used_[judge].time_us += sign * view.time_us;
    used_[judge].memory_bytes += sign * view.memory_bytes;
  }

  /// How badly `judge` suits a view that is not counted there, beside `partner`. Less is better.
  struct Fit {
    bool shares_zone = false;
    bool is_unable = false;
    double load = 0;
  };

  Fit fit(const View& view, std::size_t judge, std::optional<std::size_t> partner) const {
    const double load =
        std::max((used_[judge].time_us + view.time_us) / judges_[judge].time_us,
                 (used_[judge].memory_bytes + view.memory_bytes) / judges_[judge].memory_bytes);
    return {partner && zones_[*partner] == zones_[judge], judges_[judge].is_behind || load > 1,
            load};
  }

  /// There must be a judge other than `partner`.
  std::size_t best(const View& view, std::optional<std::size_t> partner) const {
    std::optional<std::pair<std::tuple<bool, bool, double>, std::size_t>> best;
    for (std::size_t judge = 0; judge < judges_.size(); ++judge) {
      if (judge == partner) continue;
      const Fit it = fit(view, judge, partner);
      const std::pair candidate{std::tuple{it.is_unable, it.shares_zone, it.load}, judge};
      if (!best || candidate < *best) best = candidate;
    }
    return best.value().second;
  }

  /// Moves one of the view's two copies, if that mends a fault or, with `evens`, the loads.
  bool improve(View& view, bool evens) {
    for (std::size_t copy = 0; copy < kCopies; ++copy) {
      std::size_t& judge = view.judges[copy];
      const std::size_t partner = view.judges[1 - copy];
      count(view, judge, -1);
      const std::size_t other = best(view, partner);
      const Fit now = fit(view, judge, partner);
      const Fit then = fit(view, other, partner);
      const auto faults =
          std::pair{then.is_unable, then.shares_zone} <=> std::pair{now.is_unable, now.shares_zone};
      const bool moves = faults < 0 || (evens && then.load < kWorthMoving * now.load);
      if (moves) judge = other;
      count(view, judge, 1);
      if (moves) return true;
    }
    return false;
  }

 private:
  struct Used {
    double time_us = 0;
    double memory_bytes = 0;
  };

  std::span<const Judge> judges_;
  std::vector<std::ptrdiff_t> zones_;
  std::vector<Used> used_;
};

}  // namespace

void place(std::span<const Judge> judges, std::span<View> views, int max_moves) {
  Loads loads(judges);
  std::vector<View*> costliest_first;
  for (View& view : views) {
    for (const std::size_t judge : view.judges) loads.count(view, judge, 1);
    costliest_first.push_back(&view);
  }
  std::ranges::stable_sort(costliest_first, std::greater{}, &View::time_us);
  std::vector<View*> whole;
  for (View* view : costliest_first) {
    if (view->judges.size() == kCopies) whole.push_back(view);
    while (view->judges.size() < std::min(kCopies, judges.size())) {
      const auto partner = view->judges.empty() ? std::nullopt : std::optional(view->judges[0]);
      loads.count(*view, view->judges.emplace_back(loads.best(*view, partner)), 1);
    }
  }
  for (View* view : whole) max_moves -= loads.improve(*view, max_moves > 0) ? 1 : 0;
}

}  // namespace comove::placement
