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

TEST_P(Identity, ThatHoldsWhenAllAreMovedAndSoFoundTheLogAgain) {
  // As after a move, each has an identity and a list that is only promised.
  const auto demote = [this](std::size_t rank) {
    const Folder folder(cluster.disk(rank), "test");
    wire::StoredVote vote;
    ASSERT_TRUE(folder.load("vote", vote));
    vote.set_allocated_promised(vote.release_roster());
    folder.save("vote", vote);
  };
  cluster.replace_disk(0, other_logs_disk(0));
  for (std::size_t rank = 0; rank < 3; ++rank) {
    cluster.machine(rank).kill();
    demote(rank);
    cluster.machine(rank).reboot();
  }
  EXPECT_FALSE(await([this] { return cluster.leader().has_value(); }, 3s));
  EXPECT_THAT(cluster.status(1).dispute, HasSubstr(wire::format_identity(others)));
  restart_from(0, {});
  EXPECT_EQ(cluster.log(cluster.settle()).identity(), identity);
}

TEST_P(Identity, ReplicasOfAnEarlierReleaseGetTheSameOneWhenUpgradedInTurn) {
  // Those that have yet to be upgraded send rosters without one.
  cluster.tamper = [](std::size_t, std::size_t, Message& message) {
    if (message.has_roster()) message.mutable_roster()->clear_lineage();
    return true;
  };
  wire::Roster earlier = cluster.roster();
  earlier.clear_lineage();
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

TEST(Founding, FoundersThatKeepCrashingAndLosingTheirDisksAgreeOnOneIdentity) {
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
    const wire::LogIdentity identity = cluster.log(cluster.settle()).identity();
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      ASSERT_EQ(cluster.log(rank).roster().lineage().identity(), identity) << "seed " << seed;
    }
    ASSERT_EQ(cluster.violation(), "") << "seed " << seed;
  }
}

TEST(Founding, ABackupOfAFoundingThatAllHaveForgottenJoinsTheNextOne) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    LogCluster cluster(seed, 3);
    // The first replica to be founded tells nobody, and hears no more.
    std::optional<std::size_t> founder;
    cluster.tamper = [&](std::size_t from, std::size_t to, Message& message) {
      if (message.has_roster() && !founder) founder = from;
      if (founder == from || founder == to) message.Clear();
      return true;
    };
    cluster.world().run_for(2s);
    ASSERT_TRUE(founder) << "seed " << seed;
    if (seed % 2 == 0) {  // It has also passed its gate, and so has a vote.
      const Folder folder(cluster.disk(*founder), "test");
      wire::StoredVote vote;
      ASSERT_TRUE(folder.load("vote", vote));
      vote.set_voted_for(*founder + 1);
      folder.save("vote", vote);
    }
    const sim::DiskImage backup = cluster.disk(*founder).durable_image();
    // Whatever the others have concluded, their disks have only the promise.
    for (std::size_t rank = 0; rank < 3; ++rank) {
      cluster.machine(rank).kill();
      const Folder folder(cluster.disk(rank), "test");
      wire::StoredVote vote;
      ASSERT_TRUE(folder.load("vote", vote));
      ASSERT_TRUE(vote.has_roster() || rank != founder) << "seed " << seed;
      if (vote.has_roster()) vote.set_allocated_promised(vote.release_roster());
      vote.mutable_promised()->clear_lineage();
      folder.save("vote", vote);
    }
    cluster.tamper = nullptr;
    cluster.replace_disk(*founder, {});
    for (std::size_t rank = 0; rank < 3; ++rank) cluster.machine(rank).reboot();
    const wire::LogIdentity identity = cluster.log(cluster.settle()).identity();

    cluster.replace_disk(*founder, backup);
    cluster.machine(*founder).reboot();
    ASSERT_TRUE(cluster.world().run_until([&] { return !cluster.status(*founder).gated; }, 3s))
        << "seed " << seed << ": " << cluster.status(*founder).dispute;
    EXPECT_EQ(cluster.log(*founder).roster().lineage().identity(), identity) << "seed " << seed;
    EXPECT_EQ(cluster.violation(), "") << "seed " << seed;
  }
}

TEST(Founding, ASingleReplicasFolderOfAnEarlierReleaseIsTheSameLogEachTimeThatItIsRestored) {
  LogCluster cluster(1, 1);
  ASSERT_TRUE(cluster.commits(50, 5s));
  cluster.machine(0).kill();
  cluster.store_roster(0, nullptr);
  const LogCluster::Backup backup = cluster.back_up(0);
  std::set<wire::LogIdentity> identities;
  for (int restores = 0; restores < 2; ++restores) {
    cluster.restore(backup, 0);
    identities.insert(cluster.log(cluster.settle()).identity());
  }
  EXPECT_EQ(identities.size(), 1U);
}

TEST(Founding, ASingleReplicaThatIsWipedWaitsAndThenFoundsAnotherLog) {
  LogCluster cluster(1, 1);
  ASSERT_TRUE(cluster.commits(20, 1s));
  const wire::LogIdentity first = cluster.log(0).identity();
  cluster.load_period.reset();
  cluster.replace_disk(0, {});
  for (int start = 0; start < 2; ++start) {
    cluster.machine(0).reboot();
    EXPECT_FALSE(cluster.world().run_until([&] { return cluster.leader().has_value(); }, 20min));
    EXPECT_TRUE(cluster.status(0).awaits_founding);
    cluster.machine(0).kill();
  }
  cluster.machine(0).reboot();
  cluster.log(0).found();
  EXPECT_THAT(cluster.log(cluster.settle()).identity(), testing::Not(testing::AnyOf(0U, first)));
}

}  // namespace
}  // namespace comove::log
