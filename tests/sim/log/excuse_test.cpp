// Two of five replicas are away, and the other three have excused them.
#include <gmock/gmock.h>

#include "sim/log/scripted.hpp"
#include "wire/era.hpp"

namespace comove::log {
namespace {

struct Excused : Scripted {
  Excused() : Scripted(5, {.excuse_after = 1s}) {
    for (const std::size_t rank : away) cluster.network().isolate(LogCluster::host(rank));
    EXPECT_TRUE(await([&] { return present_voters_of(cluster.roster()).count() == 3; }, 3s));
    run_for(300ms);
  }

  void let_the_two_return() {
    for (const std::size_t rank : away) cluster.network().rejoin(LogCluster::host(rank));
  }

  /// They return, commit an entry with the leader alone, and go again. The leader then restarts on
  /// a disk that has them for excused.
  void leave_an_entry_to_the_two() {
    const sim::DiskImage old = cluster.disk(leader).durable_image();
    let_the_two_return();
    ASSERT_TRUE(await([&] { return present_voters_of(cluster.roster()).all(); }, 5s));
    ASSERT_EQ(cluster.settle(), leader);
    starved = {near[0], near[1]};
    cluster.append(leader);
    ASSERT_TRUE(cluster.commits(1, 1s));
    for (const std::size_t rank : away) cluster.network().isolate(LogCluster::host(rank));
    restart_from(leader, old);
    starved.clear();
  }

  const std::array<std::size_t, 2> near{follower(0), follower(1)};
  const std::array<std::size_t, 2> away{follower(2), follower(3)};
};

TEST_P(Excused, TheRestRestartInTurnOnEmptyDisksInTheSameEra) {
  const wire::Era era = wire::era_of(cluster.status(leader).term);
  cluster.load_period = 5ms;
  for (const std::size_t rank : {near[0], leader, near[1]}) {
    restart_from(rank, {});
    ASSERT_TRUE(opens(rank, 3s));
    EXPECT_TRUE(cluster.commits(20, 3s));
    EXPECT_EQ(wire::era_of(cluster.status(rank).term), era);
  }
}

TEST_P(Excused, TwoOfTheRestAreNoMajority) {
  cluster.machine(near[0]).lose_power();
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 2s));
}

TEST_P(Excused, TwoThatRestartAtOnceWaitForAll) {
  for (const std::size_t rank : near) restart_from(rank, cluster.disk(rank).durable_image());
  EXPECT_FALSE(opens(near[0], 2s));
}

TEST_P(Excused, TheyCountForNothingUntilAllTheRestHaveRecalledThem) {
  for (const std::size_t rank : near) cluster.network().isolate(LogCluster::host(rank));
  let_the_two_return();
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 3s));
  EXPECT_EQ(present_voters_of(cluster.roster()).count(), 3);
}

TEST_P(Excused, TheyKeepNoLeaderInOfficeThatCanCommitNothing) {
  // They acknowledge, but do not say that they are ready.
  drop = [&](std::size_t from, std::size_t, const Message& message) {
    return message.has_answer() && std::ranges::count(away, from) > 0;
  };
  let_the_two_return();
  run_for(2s);
  separate(leader, near[0]);
  separate(near[0], near[1]);
  EXPECT_TRUE(await([&] { return !cluster.status(leader).leading; }, 3s));
}

TEST_P(Excused, TheyDoNotCountUntilAllTheRestKnowThatTheirRecallIsCommitted) {
  const std::uint64_t excuse = cluster.roster().serial();
  drop = [&](std::size_t, std::size_t to, const Message&) {
    return to == near[0] && cluster.roster().serial() > excuse;
  };
  let_the_two_return();
  run_for(3s);
  EXPECT_GT(cluster.roster().serial(), excuse);
  EXPECT_EQ(present_voters_of(cluster.roster()).count(), 3);

  // But a gate asks them already.
  for (const std::size_t rank : away) cluster.network().isolate(LogCluster::host(rank));
  restart_from(leader, cluster.disk(leader).durable_image());
  drop = nullptr;
  EXPECT_FALSE(opens(leader, 3s));
}

TEST_P(Excused, AGateHearsOfTheirRecallAndWaitsForThem) {
  leave_an_entry_to_the_two();
  EXPECT_FALSE(opens(leader, 3s));
}

/// The checkers must object, so the log is not healed afterwards.
struct ExcusedSabotage : Excused {
  void TearDown() override {}
};

TEST_P(ExcusedSabotage, AnEntryIsLostIfAGateIsNotToldOfTheRecall) {
  leave_an_entry_to_the_two();
  cluster.tamper = [&](std::size_t, std::size_t to, Message& message) {
    if (to == leader) message.clear_roster();
    return true;
  };
  run_for(3s);
  EXPECT_THAT(cluster.violation(), testing::HasSubstr("is on 2 disks"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExcusedSabotage, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Excused, testing::Range(1, 9));

}  // namespace
}  // namespace comove::log
