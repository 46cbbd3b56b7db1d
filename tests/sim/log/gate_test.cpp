// Schedules that break the log if one rule of the rejoin gate is left out. Random faults almost
// never produce them.
#include <gtest/gtest.h>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/log/scripted.hpp"

namespace comove::log {
namespace {

struct GateOfThree : Scripted {
  GateOfThree() : Scripted(3) {}
};
struct GateOfFive : Scripted {
  GateOfFive() : Scripted(5) {}
};

TEST_P(GateOfThree, IgnoresAnAcknowledgementFromAnEarlierBoot) {
  stall(leader, true);
  hold = [&](std::size_t, std::size_t, const Message& message) {
    return entry != 0 && message.appended().last().index() >= entry;
  };
  store_and_forget(follower(0));
  ASSERT_TRUE(opens(follower(0), 500ms));
  hold = nullptr;
  stall(leader, false);
  EXPECT_FALSE(cluster.commits(1, 300ms));
}

TEST_P(GateOfThree, StaysShutWhileTheLeaderCountsOnALostEntry) {
  stall(leader, true);
  store_and_forget(follower(0));
  EXPECT_FALSE(opens(follower(0), 400ms));
  stall(leader, false);
  EXPECT_TRUE(cluster.commits(1, 100ms));
  EXPECT_FALSE(opens(follower(0), 400ms));
}

TEST_P(GateOfThree, AsksAgainAfterEveryPeerHasAnswered) {
  const std::size_t forgetful = follower(0);
  const std::size_t other = follower(1);
  stall(leader, true);
  store_and_forget(forgetful);
  run_for(100ms);
  // `other` has answered without the entry. Now the entry commits, and the leader steps down and
  // answers before the entry is on its disk.
  drop = [&](std::size_t from, std::size_t, const Message& m) {
    return from == other && m.has_answer();
  };
  starved.erase(other);
  ASSERT_TRUE(cluster.commits(1, 300ms));
  drop = [&](std::size_t from, std::size_t to, const Message& m) {
    return (from == other && m.has_answer()) || (to == leader && !m.has_poll());
  };
  EXPECT_FALSE(opens(forgetful, 800ms));
}

TEST_P(GateOfThree, AdoptsTheTermThatItHadForgotten) {
  const std::size_t old_leader = leader;
  const sim::DiskImage images[] = {cluster.disk(follower(0)).durable_image(),
                                   cluster.disk(follower(1)).durable_image()};
  cluster.machine(old_leader).pause(1s);
  cluster.network().isolate(LogCluster::host(old_leader));
  run_for(700ms);
  const std::size_t new_leader = cluster.leader().value();
  ASSERT_NE(new_leader, old_leader);
  cluster.append(new_leader);
  ASSERT_TRUE(cluster.commits(1, 100ms));

  // The old leader wakes up to a follower that is back in the old term, and hears no other leader.
  const std::size_t forgetful = new_leader == follower(0) ? follower(1) : follower(0);
  drop = [&](std::size_t from, std::size_t, const Message& m) {
    return from == new_leader && !m.has_answer();
  };
  restart_from(forgetful, images[forgetful == follower(0) ? 0 : 1]);
  cluster.network().heal();
  separate(old_leader, new_leader);
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 1s));
}

TEST_P(GateOfThree, NeverVotesTwiceInATerm) {
  const std::size_t winner = follower(0);
  const std::size_t forgetful = follower(1);
  const std::size_t rival = leader;
  const sim::DiskImage before = cluster.disk(forgetful).durable_image();
  const std::uint64_t term = cluster.status(leader).term + 1;
  // The winner's first entry stays off its disk, so the floor does not keep the rival out.
  cluster.machine(rival).pause(400ms);
  cluster.network().isolate(LogCluster::host(rival));
  drop = [&](std::size_t from, std::size_t, const Message& m) {
    if (m.has_vote() && !m.vote().pre_vote()) stall(winner, true);
    return from != rival && (m.has_append() || (m.has_vote_request() && from != winner));
  };
  ASSERT_TRUE(await([&] { return cluster.status(winner).leader == winner; }));
  ASSERT_EQ(cluster.status(winner).term, term);
  drop = [&](std::size_t from, std::size_t, const Message& m) {
    return m.has_append() || (m.has_vote_request() && from != rival);
  };
  restart_from(forgetful, before);
  cluster.network().heal();
  separate(rival, winner);
  ASSERT_TRUE(await(
      [&] { return cluster.status(rival).leader == rival && cluster.status(rival).term >= term; },
      5s));
  EXPECT_GT(cluster.status(rival).term, term);
}

TEST_P(GateOfThree, WaitsForTheOnlyOtherHolderOfAnEntry) {
  starved = {follower(1)};
  cluster.append(leader);
  ASSERT_TRUE(cluster.commits(1, 100ms));
  cluster.machine(leader).lose_power();
  starved = {};
  restart_from(follower(0), {});
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 3s));
  // The holder is back, but may not lead.
  drop = [&](std::size_t from, std::size_t, const Message& m) {
    return from == leader && m.has_vote_request();
  };
  cluster.machine(leader).reboot();
  EXPECT_FALSE(cluster.commits(1, 3s));
}

TEST_P(GateOfThree, ABlankReplacementStandsInForAMachineThatIsGone) {
  cluster.machine(follower(0)).lose_power();
  cluster.machine(leader).lose_power();
  cluster.machine(leader).reboot();
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 2s));
  restart_from(follower(0), {});
  EXPECT_TRUE(cluster.commits(1, 3s));
}

TEST_P(GateOfFive, RestartsEachReplicaWhileAnotherIsDown) {
  cluster.machine(leader).lose_power();
  cluster.load_period = 5ms;
  for (std::size_t n = 0; n < 4; ++n) {
    restart_from(follower(n), {});
    EXPECT_TRUE(opens(follower(n), 3s));
    EXPECT_TRUE(cluster.commits(10, 1s));
  }
}

TEST_P(GateOfFive, StaysShutWhileAnUnheardLeaderCountsOnALostEntry) {
  store_and_forget(follower(0));
  separate(leader, follower(0));
  EXPECT_FALSE(opens(follower(0), 1s));
  starved.erase(follower(1));
  EXPECT_TRUE(cluster.commits(1, 300ms));
  EXPECT_FALSE(opens(follower(0), 1s));
}

TEST_P(GateOfFive, DoesNotTakeTheWordOfAnotherGatedReplica) {
  // A new leader commits an entry with two followers, which then both lose it. The old leader and
  // its last follower know nothing of this.
  const std::size_t old_leader = leader;
  const std::size_t loyal = follower(3);
  drop = [](std::size_t, std::size_t, const Message& m) { return m.has_invitation(); };
  const std::vector<std::size_t> rest{follower(0), follower(1), follower(2)};
  std::map<std::size_t, sim::DiskImage> before;
  for (const std::size_t rank : rest) before[rank] = cluster.disk(rank).durable_image();
  for (const std::size_t rank : {old_leader, loyal}) {
    cluster.machine(rank).pause(800ms);
    for (const std::size_t other : rest) separate(rank, other);
  }
  run_for(700ms);
  const std::size_t new_leader = cluster.leader().value();
  ASSERT_NE(new_leader, old_leader);
  cluster.append(new_leader);
  ASSERT_TRUE(cluster.commits(1, 50ms));
  cluster.machine(new_leader).lose_power();
  before.erase(new_leader);
  for (const auto& [rank, image] : before) restart_from(rank, image);
  cluster.network().heal();
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 3s));
}

TEST_P(GateOfFive, ACandidateDoesNotCountAVoteThatWasLost) {
  const std::size_t candidate = follower(0);
  const std::size_t forgetful = follower(1);
  const std::size_t late = follower(2);
  const sim::DiskImage before = cluster.disk(forgetful).durable_image();
  const std::uint64_t term = cluster.status(leader).term;
  // The leader's invitation starts an election that at first only `forgetful` hears of.
  hold = [&](std::size_t from, std::size_t to, const Message& m) {
    return from == candidate && to != forgetful && m.has_vote_request();
  };
  drop = [&](std::size_t from, std::size_t to, const Message& m) {
    return to == leader && m.has_appended() && m.appended().term() > term && from != late;
  };
  cluster.tamper = [&, inner = cluster.tamper](std::size_t from, std::size_t to, Message& m) {
    if (m.has_answer() && from != candidate) m.mutable_answer()->set_fit(false);
    return inner(from, to, m);
  };
  run_for(200ms);
  cluster.log(leader).hand_over();
  ASSERT_TRUE(await([&] { return cluster.status(forgetful).term > term; }));
  run_for(20ms);
  cluster.machine(candidate).pause(1s);
  separate(candidate, forgetful);
  restart_from(forgetful, before);
  ASSERT_TRUE(opens(forgetful, 500ms));

  // The old leader commits with `forgetful` and one more, and only then does `late` vote.
  starved = {late};
  ASSERT_TRUE(await([&] { return cluster.append(leader) != 0; }, 400ms));
  ASSERT_TRUE(cluster.commits(1, 100ms));
  for (const std::size_t rank : {leader, forgetful, follower(3)}) separate(late, rank);
  hold = [&](std::size_t from, std::size_t to, const Message&) {
    return from == candidate && to != late;
  };
  EXPECT_FALSE(await([&] { return cluster.status(candidate).leader == candidate; }));
}

/// The manual's wait. Two have lost an entry that only the dead leader still has, and one of them
/// cannot store it again. The two that have rejoined know nothing of it.
TEST_P(GateOfFive, WaitsForTheDeadOneIfAFullDiskHasNotRejoined) {
  const std::size_t full = follower(0);
  const std::size_t booting = follower(1);
  const sim::DiskImage old_full = cluster.disk(full).durable_image();
  const sim::DiskImage old_booting = cluster.disk(booting).durable_image();
  starved = {follower(2), follower(3)};
  cluster.append(leader);
  ASSERT_TRUE(cluster.commits(1, 1s));
  starved.insert(full);
  restart_from(full, old_full);
  sim::Disk& disk = cluster.disk(full);
  disk.faults.capacity_bytes -= disk.free_bytes();
  run_for(1s);
  cluster.machine(leader).lose_power();
  restart_from(booting, old_booting);
  EXPECT_FALSE(opens(booting, 5s));
  starved.clear();
  cluster.machine(leader).reboot();
  EXPECT_TRUE(opens(booting, 5s));
  disk.faults = {};
}

/// Only the leader and one follower have the last entries. The leader dies, that follower's disk
/// fails, and a third restarts.
struct Stranded : GateOfFive {
  void strand(int entries, const sim::DiskImage& disk) {
    starved = {booting, follower(2), follower(3)};
    for (int count = 0; count < entries; ++count) entry = cluster.append(leader);
    bool is_stored = false;
    hold = [&](std::size_t from, std::size_t, const Message& m) {
      is_stored |= from == failing && m.answer().stored().index() >= entry;
      return false;
    };
    EXPECT_TRUE(await([&] { return is_stored; }));
    hold = nullptr;
    cluster.disk(failing).faults.syncs_fail = true;
    cluster.machine(leader).lose_power();
    restart_from(booting, disk);
    run_for(20ms);  // The entries may still be on their way.
    starved.clear();
  }

  void expect_the_log_to_go_on() {
    EXPECT_TRUE(opens(booting, 5s));
    EXPECT_TRUE(await([&] { return cluster.status(booting).applied >= entry; }));
    cluster.load_period = 5ms;
    EXPECT_TRUE(cluster.commits(20, 3s));
  }

  void TearDown() override {
    cluster.disk(failing).faults = {};
    GateOfFive::TearDown();
  }

  std::size_t failing = follower(0);
  std::size_t booting = follower(1);
};

TEST_P(Stranded, EntriesAreTakenFromAFailingDiskThatCannotLead) {
  strand(1, cluster.disk(booting).durable_image());
  expect_the_log_to_go_on();
}

TEST_P(Stranded, AlsoIfTheyAreManyAndTheDiskThatRestartsIsEmpty) {
  cluster.entry_padding = 200 << 10;
  strand(GetParam() == 1 ? 70 : 5, {});
  cluster.entry_padding = 0;
  expect_the_log_to_go_on();
}

TEST_P(Stranded, AlsoInPlaceOfWhatAnEarlierLeaderLeft) {
  // The leader and one follower go on by themselves, and the other three elect another.
  const std::vector<std::size_t> three{follower(0), follower(1), follower(2)};
  const std::size_t old_leader = leader;
  for (const std::size_t rank : three) {
    separate(rank, old_leader);
    separate(rank, follower(3));
  }
  for (int count = 0; count < GetParam(); ++count) cluster.append(old_leader);
  run_for(1s);
  leader = cluster.leader().value();
  entry = cluster.append(leader);
  ASSERT_TRUE(cluster.commits(1, 1s));
  const auto place = std::ranges::find(three, leader) - three.begin();
  failing = three.at((place + 1) % 3);
  booting = three.at((place + 2) % 3);
  cluster.disk(failing).faults.syncs_fail = true;
  cluster.machine(leader).lose_power();
  restart_from(booting, {});
  cluster.network().heal();
  expect_the_log_to_go_on();
}

TEST_P(Stranded, ButNoneThatDoNotContinueTheLog) {
  cluster.tamper = [inner = cluster.tamper](std::size_t from, std::size_t to, Message& m) {
    if (m.has_tail()) m.mutable_tail()->mutable_previous()->set_term(kOrigin.term);
    return inner(from, to, m);
  };
  strand(1, {});
  EXPECT_FALSE(opens(booting, 5s));
}

struct LongStranded : Scripted {
  LongStranded() : Scripted(5, LogCluster::small_config()) {}
};

TEST_P(LongStranded, EntriesAreAlsoTakenFromSealedSegments) {
  starved = {follower(2), follower(3)};
  cluster.load_period = 2ms;
  ASSERT_TRUE(cluster.commits(500, 5s));
  cluster.disk(follower(0)).faults.syncs_fail = true;
  cluster.machine(leader).lose_power();
  restart_from(follower(1), {});
  run_for(20ms);
  starved.clear();
  EXPECT_TRUE(opens(follower(1), 10s));
  EXPECT_TRUE(cluster.commits(20, 3s));
  cluster.disk(follower(0)).faults = {};
}

/// The leader counts on an entry that one follower has lost, and stands still. The other three
/// elect nobody, since one of them cannot store a vote.
struct Fenced : GateOfFive {
  Fenced() {
    store_and_forget(forgetful);
    cluster.machine(leader).pause(kPause);
    cluster.disk(failing).faults.syncs_fail = true;
  }

  void TearDown() override {
    cluster.disk(failing).faults = {};
    GateOfFive::TearDown();
  }

  /// It wakes before another has been elected, and sends its entry to one follower.
  void wake_the_leader() {
    for (const std::size_t rank : {forgetful, failing, follower(3)}) separate(leader, rank);
    starved.clear();
    run_for(kPause);
  }

  void forbid_elections() {
    drop = [](std::size_t, std::size_t, const Message& m) { return m.has_vote_request(); };
  }

  static constexpr Duration kPause = 3s;
  const std::size_t forgetful = follower(0);
  const std::size_t failing = follower(1);
};

TEST_P(Fenced, OneThatRestartsStandsInForTheFailingDisk) {
  cluster.machine(leader).lose_power();
  starved.clear();
  EXPECT_TRUE(opens(forgetful, 2s));
  cluster.load_period = 5ms;
  EXPECT_TRUE(cluster.commits(20, 3s));
}

TEST_P(Fenced, TheOldLeaderCommitsNothingWithTheLostAcknowledgement) {
  forbid_elections();
  ASSERT_TRUE(opens(forgetful, 2s));
  wake_the_leader();
  EXPECT_LT(cluster.status(leader).committed, entry);
}

/// The checkers must object, so the log is not healed afterwards.
struct FencedSabotage : Fenced {
  void TearDown() override {}
};

TEST_P(FencedSabotage, AnEntryIsLostIfThePeersOnlySayThatTheyHaveLeftTheTerm) {
  forbid_elections();
  const std::uint64_t fence = cluster.status(failing).term + 1;
  cluster.tamper = [&, inner = cluster.tamper](std::size_t from, std::size_t to, Message& m) {
    if (m.has_answer()) m.mutable_answer()->set_fence(fence);
    return inner(from, to, m);
  };
  ASSERT_TRUE(opens(forgetful, 2s));
  wake_the_leader();
  EXPECT_THAT(cluster.violation(), testing::HasSubstr("disks"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Stranded, testing::Range(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, LongStranded, testing::Range(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, Fenced, testing::Range(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, FencedSabotage, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, GateOfThree, testing::Range(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, GateOfFive, testing::Range(1, 9));

}  // namespace
}  // namespace comove::log
