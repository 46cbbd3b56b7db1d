#include "roles/gateway/lists/placement.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

namespace comove::placement {
namespace {

constexpr std::size_t kCopies = 2;
/// A change must leave the new judge's load this far below the old one's, since costs are noisy.
constexpr double kWorthMoving = 0.85;

}  // namespace

Loads::Loads(std::vector<Judge> judges) : judges_(std::move(judges)), used_(judges_.size()) {
  for (const Judge& judge : judges_) {
    zones_.push_back(std::ranges::find(judges_, judge.zone, &Judge::zone) - judges_.begin());
  }
}

void Loads::count(const View& view, double sign) {
  if (!view.judges.empty()) used_[view.judges[0]].first_us += sign * view.time_us;
  for (const std::size_t judge : view.judges) {
    used_[judge].time_us += sign * view.time_us / kCopies;
    used_[judge].memory_bytes += sign * view.memory_bytes;
  }
}

double Loads::first_load(const View& view, std::size_t judge) const {
  return (judges_[judge].market_us + used_[judge].first_us + view.time_us) / judges_[judge].time_us;
}

Loads::Fit Loads::fit(const View& view, std::size_t judge,
                      std::optional<std::size_t> partner) const {
  const double load =
      std::max((used_[judge].time_us + view.time_us / kCopies) / judges_[judge].time_us,
               (used_[judge].memory_bytes + view.memory_bytes) / judges_[judge].memory_bytes);
  return {
      {judges_[judge].is_behind || load > 1, partner && zones_[*partner] == zones_[judge]},
      partner ? load + judges_[judge].market_us / judges_[judge].time_us : first_load(view, judge)};
}

/// There must be a judge other than `partner`.
std::size_t Loads::best(const View& view, std::optional<std::size_t> partner) const {
  std::optional<std::pair<Fit, std::size_t>> best;
  for (std::size_t judge = 0; judge < judges_.size(); ++judge) {
    if (judge == partner) continue;
    const std::pair candidate{fit(view, judge, partner), judge};
    if (!best || candidate < *best) best = candidate;
  }
  return best.value().second;
}

void Loads::mend(View& view) const {
  std::vector<std::size_t>& own = view.judges;
  if (own.size() == kCopies) {
    for (const std::size_t kept : {0, 1}) {
      const std::size_t other = best(view, own[kept]);
      if (fit(view, other, own[kept]).faults >= fit(view, own[1 - kept], own[kept]).faults)
        continue;
      own = {own[kept], other};
      break;
    }
  }
  while (own.size() < std::min(kCopies, judges_.size())) {
    own.push_back(best(view, own.empty() ? std::nullopt : std::optional(own[0])));
  }
  if (own.size() == kCopies && judges_[own[0]].is_behind && !judges_[own[1]].is_behind) {
    std::swap(own[0], own[1]);
  }
}

std::vector<std::size_t> Loads::mend(std::span<View* const> views) {
  std::vector<std::size_t> costliest_first(views.size());
  std::iota(costliest_first.begin(), costliest_first.end(), 0);
  std::ranges::stable_sort(costliest_first, std::greater{},
                           [&](std::size_t place) { return views[place]->time_us; });
  std::vector<std::size_t> changed;
  std::vector<std::size_t> before;
  for (const std::size_t place : costliest_first) {
    View& view = *views[place];
    before = view.judges;
    remove(view);
    mend(view);
    add(view);
    if (view.judges != before) changed.push_back(place);
  }
  return changed;
}

bool Loads::swap(View& view) {
  std::vector<std::size_t>& own = view.judges;
  if (own.size() < kCopies || judges_[own[1]].is_behind) return false;
  remove(view);
  const bool swaps = first_load(view, own[1]) < kWorthMoving * first_load(view, own[0]);
  if (swaps) std::swap(own[0], own[1]);
  add(view);
  return swaps;
}

bool Loads::move(View& view) {
  std::vector<std::size_t>& own = view.judges;
  if (own.size() < kCopies) return false;
  remove(view);
  const std::size_t other = best(view, own[0]);
  Fit now = fit(view, own[1], own[0]);
  now.load *= kWorthMoving;
  const bool moves = fit(view, other, own[0]) < now;
  if (moves) own[1] = other;
  add(view);
  return moves;
}

}  // namespace comove::placement
