// Elections that need a replica whose round trip is half of the election timeout.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

constexpr std::size_t kReplicas = 5;
constexpr std::size_t kZones = 3;

/// For how long commits stop when the leader's zone is lost while another is 70 ms away. The zones
/// have two, two and one of the replicas, and the seed chooses which leads and which is far.
Duration stoppage(std::uint64_t seed) {
  LogCluster cluster(seed, kReplicas, Config{});
  sim::World& world = cluster.world();
  cluster.audit_share = 0;
  cluster.load_period = seed / 10 % 2 == 0 ? 5ms : 100ms;
  const std::size_t leader = seed % kReplicas;
  while (cluster.settle() != leader) {
    cluster.machine(cluster.settle()).pause(300ms);
    world.run_for(500ms);
  }
  const std::size_t far = (leader + 1 + seed / kReplicas % 2) % kZones;
  cluster.network().conditions.distance = [far](const std::string& from, const std::string& to) {
    const auto zone = [](const std::string& host) { return (host.back() - '0') % kZones; };
    if (zone(from) == zone(to)) return Duration{};
    return zone(from) == far || zone(to) == far ? Duration(35ms) : Duration(1500us);
  };
  // A leader that is still on trial has announced no short patience.
  world.run_for(world.between(1s, 4s));
  EXPECT_EQ(cluster.leader(), leader);
  // The machines of a zone do not all stop in the same millisecond.
  for (std::size_t rank = leader % kZones; rank < kReplicas; rank += kZones) {
    cluster.network().isolate(LogCluster::host(rank));
    world.run_for(world.between(0ms, 5ms));
  }
  const Duration from = world.elapsed();
  EXPECT_TRUE(world.run_until(
      [&] { return cluster.leader().value_or(leader) % kZones != leader % kZones; }, 5s));
  EXPECT_EQ(cluster.violation(), "");
  return world.elapsed() - from;
}

/// Times here are simulated, and so the same on any machine.
TEST(FarElection, TakesOneTry) {
  std::vector<double> stoppages_ms;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    stoppages_ms.push_back(to_millis(stoppage(seed)));
    EXPECT_LE(stoppages_ms.back(), 650) << "seed " << seed;
  }
  std::ranges::sort(stoppages_ms);
  fmt::print(
      "commits stopped for {:.0f} ms in the median, {:.0f} in one of ten and {:.0f} at most\n",
      stoppages_ms[100], stoppages_ms[180], stoppages_ms.back());
}

}  // namespace
}  // namespace comove::log
