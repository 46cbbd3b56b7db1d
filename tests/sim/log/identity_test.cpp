// Each log has one identity, and a disk of another log is never joined to it.
#include <gmock/gmock.h>

#include <set>

#include "comove/log_files.pb.h"
#include "log/storage/blocks.hpp"
#include "sim/log/scripted.hpp"

namespace comove::log {
namespace {

using testing::HasSubstr;

class Identity : public Scripted {
 protected:
  Identity() : Scripted(3) {}

  /// A longer log of the same cluster file, with the same terms, which Raft alone would take in.
  sim::DiskImage other_logs_disk(std::size_t rank) {
    LogCluster other(GetParam() + 1000, 3, Config{});
    other.settle();
    EXPECT_TRUE(other.commits(200, 5s));
    others = other.log(rank).identity();
    sim::DiskImage image = other.disk(rank).durable_image();
    image.erase("checkpoint");  // The checkers would take its restoring for a breach.
    return image;
  }

  void expect_refusal(const sim::DiskImage& image) {
    const std::size_t rank = follower(0);
    restart_from(rank, image);
    cluster.load_period = 5ms;
    EXPECT_FALSE(opens(rank, 3s));
    EXPECT_TRUE(cluster.commits(20, 1s));
    for (const std::size_t each : {rank, leader}) {
      EXPECT_THAT(cluster.status(each).dispute,
                  testing::AllOf(HasSubstr(wire::format_identity(identity)),
                                 HasSubstr(wire::format_identity(others))));
    }
    restart_from(rank, {});
    EXPECT_TRUE(opens(rank, 3s));
    EXPECT_EQ(cluster.log(rank).identity(), identity);
  }

  const wire::LogIdentity identity = cluster.log(leader).identity();
  wire::LogIdentity others = 0;
};

TEST_P(Identity, OutlastsARestartOfAllWithOneDiskWiped) {
  ASSERT_NE(identity, 0U);
  for (std::size_t rank = 0; rank < 3; ++rank) cluster.machine(rank).lose_power();
  restart_from(GetParam() % 3, {});
  for (std::size_t rank = 0; rank < 3; ++rank) cluster.machine(rank).reboot();
  cluster.settle();
  for (std::size_t rank = 0; rank < 3; ++rank) EXPECT_EQ(cluster.log(rank).identity(), identity);
}

TEST_P(Identity, ADiskOfAnotherLogIsRefusedAndBothSidesSayWhy) {
  expect_refusal(other_logs_disk(follower(0)));
}

TEST_P(Identity, ThatHoldsThoughItsVoteFileIsLost) {
  sim::DiskImage image = other_logs_disk(follower(0));
  ASSERT_EQ(image.erase("vote"), 1U);
  expect_refusal(image);
}

TEST_P(Identity, ADiskOfAnotherLogKeepsNoRestartOfAllFromEnding) {
  cluster.replace_disk(0, other_logs_disk(0));
  for (std::size_t rank = 0; rank < 3; ++rank) {
    cluster.machine(rank).kill();
    cluster.machine(rank).reboot();
  }
  ASSERT_TRUE(await([this] { return cluster.leader().has_value(); }, 3s));
  EXPECT_EQ(cluster.log(*cluster.leader()).roster().lineage().identity(), identity);
  EXPECT_TRUE(cluster.status(0).gated);
  EXPECT_THAT(cluster.status(1).dispute, HasSubstr(wire::format_identity(others)));
  restart_from(0, {});
}

TEST_P(Identity, NothingStartsWithMostDisksEmptyUntilTheLogIsRestored) {
  // The one that is left may run on, or restart too.
  if (GetParam() % 2 == 0) cluster.machine(leader).kill();
  for (const std::size_t n : {0, 1}) cluster.replace_disk(follower(n), {});
  run_for(1s);
  for (int starts = 0; starts < 2; ++starts) {
    for (std::size_t rank = 0; rank < 3; ++rank) cluster.machine(rank).reboot();
    EXPECT_FALSE(await([this] { return cluster.leader().has_value(); }, 5s));
    EXPECT_THAT(cluster.status(follower(0)).no_log, HasSubstr("most gateways have empty folders"));
    for (const std::size_t n : {0, 1}) cluster.machine(follower(n)).kill();
  }
  for (std::size_t rank = 0; rank < 3; ++rank) cluster.machine(rank).reboot();
  cluster.found();
  const ReplicatedLog& log = cluster.log(cluster.settle());
  EXPECT_NE(log.roster().lineage().identity(), identity);
  EXPECT_THAT(log.roster().lineage().ancestors(), testing::ElementsAre(identity));
  EXPECT_EQ(log.roster().lineage().damaged_through(), 0U);
}

TEST_P(Identity, SabotageThatHidesEmptyDisksStartsALogWithoutACommand) {
  cluster.tamper = [](std::size_t, std::size_t, Message& message) {
    if (message.has_answer()) message.mutable_answer()->clear_is_refilling();
    return true;
  };
  cluster.machine(leader).kill();
  for (const std::size_t n : {0, 1}) cluster.replace_disk(follower(n), {});
  for (std::size_t rank = 0; rank < 3; ++rank) cluster.machine(rank).reboot();
  EXPECT_TRUE(await([this] { return cluster.leader().has_value(); }, 5s));
}

TEST_P(Identity, ReplicasOfAnEarlierReleaseGetTheSameOne) {
  wire::Roster earlier = cluster.roster();
  earlier.clear_lineage();
  earlier.set_format(1);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    cluster.machine(rank).kill();
    cluster.store_roster(rank, &earlier);
  }
  for (std::size_t rank = 0; rank < 3; ++rank) cluster.machine(rank).reboot();
  const wire::LogIdentity inherited = cluster.log(cluster.settle()).identity();
  EXPECT_NE(inherited, 0U);
  restart_from(0, {});
  ASSERT_TRUE(opens(0, 3s));
  for (std::size_t rank = 0; rank < 3; ++rank) EXPECT_EQ(cluster.log(rank).identity(), inherited);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Identity, testing::Range(1, 7));

TEST(Founding, EmptyReplicasWaitAndThenFoundAnotherLog) {
  for (const std::size_t replicas : {1, 3, 5}) {
    LogCluster cluster(1, replicas);
    ASSERT_TRUE(cluster.commits(20, 1s));
    const wire::LogIdentity first = cluster.roster().lineage().identity();
    cluster.load_period.reset();
    for (std::size_t rank = 0; rank < replicas; ++rank) cluster.replace_disk(rank, {});
    for (std::size_t rank = 0; rank < replicas; ++rank) cluster.machine(rank).reboot();
    EXPECT_FALSE(cluster.world().run_until([&] { return cluster.leader().has_value(); }, 1min));
    EXPECT_THAT(cluster.status(0).no_log, HasSubstr("no log"));
    cluster.found();
    const wire::Lineage& lineage = cluster.log(cluster.settle()).roster().lineage();
    EXPECT_THAT(wire::origin_of(lineage), testing::Not(testing::AnyOf(0U, first)));
  }
}

TEST(Founding, FoundersThatKeepCrashingAndLosingTheirDisksKeepOneIdentity) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    LogCluster cluster(seed, seed % 2 == 0 ? 3 : 5);
    sim::World& world = cluster.world();
    cluster.network().conditions.max_delay = world.between(500us, 30ms);
    for (int i = 0; i < 12 && !cluster.leader(); ++i) {
      world.run_for(world.between(0s, 150ms));
      const std::size_t rank = world.random().below(cluster.size());
      cluster.machine(rank).lose_power();
      if (rank == seed % 3 && world.random().chance(0.5)) cluster.replace_disk(rank, {});
      cluster.machine(rank).reboot();
    }
    cluster.settle();
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      ASSERT_EQ(cluster.log(rank).roster().lineage().identity(),
                cluster.roster().lineage().identity())
          << "seed " << seed;
    }
    ASSERT_EQ(cluster.violation(), "") << "seed " << seed;
  }
}

TEST(Founding, ASingleReplicasFolderOfAnEarlierReleaseHasTheSameOriginEachTimeThatItIsRestored) {
  LogCluster cluster(1, 1);
  ASSERT_TRUE(cluster.commits(50, 5s));
  cluster.machine(0).kill();
  cluster.store_roster(0, nullptr);
  const LogCluster::Backup backup = cluster.back_up(0);
  std::set<wire::LogIdentity> identities;
  for (int restores = 0; restores < 2; ++restores) {
    cluster.restore(backup, 0);
    identities.insert(wire::origin_of(cluster.log(cluster.settle()).roster().lineage()));
  }
  EXPECT_EQ(identities.size(), 1U);
}

}  // namespace
}  // namespace comove::log
