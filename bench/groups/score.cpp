#include "score.hpp"

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <cmath>
#include <utility>

#include "groups/crossover.hpp"

namespace comove::bench {
namespace {

double jaccard(const Clique& a, const Clique& b) {
  const std::size_t shared = overlap(a, b);
  return static_cast<double>(shared) / static_cast<double>(a.size() + b.size() - shared);
}

/// Whether what the earlier groups leave of `clique` is larger than some group.
bool outranks(const Clique& clique, const Groups& groups) {
  std::size_t left = clique.size();
  for (const Clique& group : groups) {
    if (left > group.size()) return true;
    left -= overlap(clique, group);
  }
  return false;
}

}  // namespace

void Score::mean(const std::string& name, double value) {
  means_[name].first += value;
  ++means_[name].second;
}

void Score::count(const std::string& name, double value) { counts_[name] += value; }

void Score::add_steadiness(const Published& before, const Published& now) {
  mean("new_ids", now.result.next_group_id() - before.result.next_group_id());
  for (int rank = 0; rank < now.result.groups_size(); ++rank) {
    double likeness = 0;
    for (int then = 0; then < before.result.groups_size(); ++then) {
      if (now.result.groups(rank).id() != before.result.groups(then).id()) continue;
      likeness = jaccard(now.groups[rank], before.groups[then]);
    }
    mean(rank == 0 ? "jaccard_first" : "jaccard_rest", likeness);
  }
}

void Score::add_checks(const std::vector<RankCheck>& checks) {
  if (checks.empty()) return;
  double total = 0;
  double best_total = 0;
  for (const RankCheck& check : checks) {
    total += check.size;
    best_total += check.best;
    mean("ranks_matched", check.size == check.best ? 1 : 0);
    mean("ranks_exact", check.exact ? 1 : 0);
  }
  count("checked");
  count("first_matched", checks.front().size == checks.front().best ? 1 : 0);
  count("first_exact", checks.front().exact ? 1 : 0);
  count("total_under_98", total < 0.98 * best_total ? 1 : 0);
  mean("total_share", total / best_total);
}

bool Score::add_plant(const Plant& plant, const Clique& clique, const Published& now) {
  Watch& watch = watches_[plant.number];
  const auto shown = std::ranges::find_if(now.groups, [&](const Clique& group) {
    return 2 * overlap(group, plant.members) > std::max(group.size(), clique.size());
  });
  if (shown == now.groups.end()) {
    const bool missed = outranks(clique, now.groups);
    count("planted_missed", missed ? 1 : 0);
    watch.missed = missed ? watch.missed + 1 : 0;
    watch.shown.clear();
    return missed;
  }
  const std::uint64_t id = now.result.groups(shown - now.groups.begin()).id();
  count("planted_shown");
  count("planted_renamed", watch.id != 0 && watch.id != id ? 1 : 0);
  if (watch.shown.empty()) {
    waits_.push_back(watch.missed);
  } else {
    mean("jaccard_planted", jaccard(watch.shown, *shown));
  }
  watch = {.shown = *shown, .id = id};
  return false;
}

boost::json::object Score::to_json() const {
  boost::json::object figures;
  for (const auto& [name, sum] : means_) {
    figures[name] = std::round(1e4 * sum.first / sum.second) / 1e4;
  }
  for (const auto& [name, count] : counts_) figures[name] = std::llround(count);
  figures["planted_waits"] = boost::json::value_from(waits_);
  return figures;
}

}  // namespace comove::bench
