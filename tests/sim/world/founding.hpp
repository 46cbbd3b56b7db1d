#pragma once

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

#include "base/error.hpp"
#include "log/replicated_log.hpp"
#include "sim/world/world.hpp"
#include "wire/roster.hpp"

namespace comove::sim {

/// As `comove gateways found --restore`, for `count` replicas that are running. `replica` gives
/// each by its rank. Returns the new roster, once all have stored it. `meanwhile` is called before
/// each replica is told, and must leave all running.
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

  wire::order_founders(roster, reports);
  for (const wire::SeatReport& founder : reports) {
    const std::size_t rank =
        std::ranges::find(roster.seats(), founder.sender().name(), &wire::Seat::name) -
        roster.seats().begin();
    if (meanwhile) meanwhile();
    const auto has_it = [&] {
      replica(rank).found(roster);
      const wire::SeatReport report = replica(rank).report();
      return report.is_member() &&
             report.roster().lineage().identity() == roster.lineage().identity();
    };
    invariant(has_it() || world.run_until(has_it, 60s), "a replica takes the new log");
  }
  const auto ranks = std::views::iota(std::size_t{0}, count);
  const auto is_stored = [&](std::size_t rank) { return replica(rank).report().durable(); };
  invariant(world.run_until([&] { return std::ranges::all_of(ranks, is_stored); }, 60s),
            "the replicas store the new log");
  return roster;
}

}  // namespace comove::sim
