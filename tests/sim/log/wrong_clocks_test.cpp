// No wrong clock makes retention delete early, unless a majority's has been wrong for an hour.
#include "log/storage/age_clock.hpp"
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

constexpr Duration kYear = 365 * 24h;

using WrongClocks = Keeping;

TEST_F(WrongClocks, DeleteNothingThoughTheReplicaRestartsAfterSealingByThem) {
  for (const bool thins : {false, true}) {
    start(1, [thins](Config& config) {
      if (thins) thin(config);
      config.retention.all.max_age = 72h;
    });
    cluster->machine(0).conditions.clock_error = kYear;
    for (int restarts = 0; restarts < 3; ++restarts) {
      run_for(2s);
      restart(0);
    }
    run_for(2s);
    EXPECT_TRUE(cluster->status(0).all_marks);
  }
}

/// Replica 0 is a year behind, and hears too few clocks to know better, while it seals many files.
TEST_F(WrongClocks, OfOneReplicaCostNoHistoryToOneThatCopiesItsFiles) {
  bool is_lost = false;
  start(3, [&](Config& config) {
    thin(config);
    config.retention.all.max_age = 72h;
    config.cluster_time = [&, rank = config.rank]() -> std::optional<UnixNanos> {
      // The log is founded while the cluster is still being made.
      if (!cluster || (rank == 0 && is_lost)) return std::nullopt;
      return cluster->world().true_time();
    };
  });
  is_lost = true;
  cluster->machine(0).conditions.clock_error = -kYear;
  wipe(0);
  run_for(5s);
  cluster->tamper = [](std::size_t from, std::size_t to, wire::LogMessage& message) {
    return from != 2 || to != 1 || !message.has_history_fetched();
  };
  wipe(1);
  run_for(10s);
  is_lost = false;
  run_for(2s);
  for (std::size_t rank = 0; rank < 3; ++rank) EXPECT_TRUE(cluster->reads_every_mark(rank)) << rank;
  cluster.emplace(1, 1);  // The replicas refer to `is_lost`.
}

TEST(AgeClock, WaitsAnHourForAJumpThatComesWhileItDoubtsItsStart) {
  sim::World world(1);
  sim::Machine& machine = world.machine("a");
  const Config config;
  AgeClock clock(machine, config, machine.wall_clock() - 12h);
  EXPECT_EQ(clock.earliest(), std::nullopt);
  world.run_for(AgeClock::kProbation - 1s);
  machine.conditions.clock_error = kYear;
  EXPECT_EQ(clock.earliest(), std::nullopt);
  world.run_for(2s);
  EXPECT_LE(clock.earliest(), world.true_time());
  world.run_for(AgeClock::kProbation);
  EXPECT_EQ(clock.earliest(), machine.wall_clock());
}

}  // namespace
}  // namespace comove::log
