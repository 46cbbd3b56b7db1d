#pragma once

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "base/error.hpp"
#include "log/replicated_log.hpp"
#include "sim/world/world.hpp"
#include "wire/roster.hpp"

namespace comove::sim {

/// As `comove gateways found --restore`, for `count` replicas that are running. `replica` gives
/// each by its rank. Returns the new roster, once all have stored it. `meanwhile` is called after
/// each replica has been told, and must leave all running.
inline wire::Roster found_log(World& world, std::size_t count,
                              const std::function<log::ReplicatedLog&(std::size_t)>& replica,
                              const std::function<void()>& meanwhile = {}) {
  std::vector<wire::SeatReport> reports(count);
  const auto are_checked = [&] {
    for (std::size_t rank = 0; rank < count; ++rank) {
      if (!replica(rank).report().is_blank()) replica(rank).check_files();
      reports[rank] = replica(rank).report();
    }
    return std::ranges::all_of(reports, &wire::SeatReport::is_checked);
  };
  invariant(are_checked() || world.run_until(are_checked, 60s), "the replicas check their files");
  const wire::Roster roster = wire::plan_founding(reports, world.random()());

  std::vector<std::size_t> ranks(count);
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::stable_sort(ranks, std::greater{},
                           [&](std::size_t rank) { return wire::reach_of(reports[rank]); });
  for (const std::size_t rank : ranks) {
    const auto has_it = [&] {
      replica(rank).found(roster);
      const wire::SeatReport report = replica(rank).report();
      return report.is_member() &&
             report.roster().lineage().identity() == roster.lineage().identity();
    };
    invariant(has_it() || world.run_until(has_it, 60s), "a replica takes the new log");
    if (meanwhile) meanwhile();
  }
  const auto is_stored = [&](std::size_t rank) { return replica(rank).report().durable(); };
  invariant(world.run_until([&] { return std::ranges::all_of(ranks, is_stored); }, 60s),
            "the replicas store the new log");
  return roster;
}

}  // namespace comove::sim
