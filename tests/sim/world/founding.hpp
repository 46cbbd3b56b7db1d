#pragma once

#include <algorithm>
#include <functional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "log/replicated_log.hpp"
#include "log/restore/join.hpp"
#include "log/storage/vote_file.hpp"
#include "sim/world/world.hpp"
#include "wire/roster.hpp"

namespace comove::sim {

/// Gives a running replica by its rank.
using ReplicaAt = std::function<log::ReplicatedLog&(std::size_t)>;

/// The reports of `count` replicas, once they have checked their files.
inline std::vector<wire::SeatReport> check_folders(World& world, std::size_t count,
                                                   const ReplicaAt& replica) {
  std::vector<wire::SeatReport> reports(count);
  const auto are_checked = [&] {
    for (std::size_t rank = 0; rank < count; ++rank) {
      if (!replica(rank).report().is_blank()) replica(rank).check_files();
      reports[rank] = replica(rank).report();
    }
    return std::ranges::all_of(reports, &wire::SeatReport::is_checked);
  };
  invariant(are_checked() || world.run_until(are_checked, 60s), "the replicas check their files");
  return reports;
}

/// As `comove gateways found`, but it leaves no log alone. Returns the new roster, once all have
/// stored it. `meanwhile` is called before each replica is told, and must leave all running.
inline wire::Roster found_log(World& world, std::size_t count, const ReplicaAt& replica,
                              const std::function<void()>& meanwhile = {}) {
  std::vector<wire::SeatReport> reports = check_folders(world, count, replica);
  const wire::Roster roster = wire::plan_founding(reports, world.random()());

  wire::order_founders(reports);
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

/// Stops the machines, and has `restore` fill an empty disk from theirs. The first then starts with
/// that, and the others empty.
inline void restore_disks(
    World& world, const std::vector<std::string>& hosts,
    const std::function<void(comove::Disk& into, std::span<const log::NamedDisk> from)>& restore) {
  std::vector<log::NamedDisk> from;
  for (const std::string& host : hosts) {
    world.machine(host).kill();
    from.push_back({host, &world.machine(host).sim_disk()});
  }
  Disk into(world.random());
  restore(into, from);
  for (const std::string& host : hosts) {
    world.machine(host).sim_disk().restore(host == hosts[0] ? into.durable_image() : DiskImage{});
  }
  for (const std::string& host : hosts) world.machine(host).reboot();
}

/// Makes the `damaged` disk as a restore by 0.7.0 did, which only recorded its holes. `whole` and
/// `joined` are what today's has made of it.
inline void accept_holes(Disk& damaged, Disk& whole, const log::Joined& joined,
                         const std::string& cluster_id) {
  log::Vote vote = log::load_vote({whole, cluster_id});
  wire::Roster roster = *vote.members.roster;
  for (const log::Stretch& lost : joined.lost) {
    wire::Holes::Hole& hole = *roster.mutable_lineage()->mutable_holes()->add_stretches();
    hole.set_after(lost.lower());
    hole.set_last(lost.upper());
  }
  vote.members.roster = std::make_shared<const wire::Roster>(roster);
  log::save_vote({damaged, cluster_id}, vote, true);
}

}  // namespace comove::sim
