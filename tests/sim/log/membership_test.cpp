// Changes of membership, and schedules that go wrong if one of their rules is left out.
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "log/storage/segment.hpp"
#include "sim/log/scripted.hpp"

namespace comove::log {
namespace {

using testing::HasSubstr;

class Changing : public Scripted {
 protected:
  explicit Changing(Config config = {}) : Scripted(3, std::move(config)) {}

  /// The founders that do not lead. Unlike follower(), it ignores added machines.
  std::size_t other(std::size_t n) const { return (leader + 1 + n) % 3; }
  std::uint64_t serial() { return cluster.roster().serial(); }
  std::uint64_t serial_at(std::size_t rank) { return cluster.log(rank).roster().serial(); }

  /// Asks for the machine's seat until the roster has it, with or without a vote.
  bool admit(std::size_t rank) {
    for (int tries = 0; tries < 300 && !cluster.is_member(rank); ++tries) {
      cluster.ask_to_seat(rank);
      run_for(5ms);
    }
    return cluster.is_member(rank);
  }

  void grow() {
    ASSERT_TRUE(cluster.seat(cluster.add_machine(3)));
    ASSERT_TRUE(cluster.seat(cluster.add_machine(4)));
    run_for(200ms);
  }

  void stand_in(std::size_t rank, std::size_t told) {
    cluster.log(told).stand_in(cluster.make_stand_in(rank));
  }

  static bool carries_change(const Message& message, std::uint64_t serial) {
    return std::ranges::any_of(message.append().entries(), [serial](const wire::LogEntry& entry) {
      return entry.has_roster() && entry.roster().serial() == serial;
    });
  }
};

struct ChangingWithShortLogs : Changing {
  ChangingWithShortLogs()
      : Changing({.retention = {.all = {.max_bytes = 1}}, .segment_bytes = 1024}) {}
};

/// The change cannot commit until the one that stays has caught up, which takes a checkpoint. The
/// leader has lost its own, and sends nothing to the leaver.
TEST_P(ChangingWithShortLogs, ALeaverThatHasRestartedGivesTheOnlyCheckpoint) {
  const std::size_t stayer = other(0);
  const std::size_t leaver = other(1);
  drop = [&](std::size_t, std::size_t to, const Message& m) {
    return to == stayer && m.has_append();
  };
  const Index left_at = cluster.status(stayer).committed;
  cluster.load_period = 5ms;
  ASSERT_TRUE(await([&] { return cluster.status(leader).first > left_at + 1; }, 10s));
  const std::size_t newcomer = cluster.add_machine(leaver);
  run_for(1s);
  ASSERT_TRUE(await([&] {
    cluster.ask_to_seat(newcomer);
    return cluster.status(leader).voters.size() == 2;
  }));
  run_for(100ms);
  sim::DiskImage image = cluster.disk(leader).durable_image();
  std::erase_if(image, [](const auto& file) { return file.first.starts_with("checkpoint"); });
  restart_from(leaver, cluster.disk(leaver).durable_image());
  restart_from(leader, image);
  drop = nullptr;
  EXPECT_TRUE(cluster.commits(10, 10s));
  EXPECT_TRUE(cluster.seat(newcomer));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangingWithShortLogs, testing::Range(1, 5));

TEST_P(Changing, ThreeGrowToFiveAndThenSurviveTheLossOfTwo) {
  cluster.load_period = 5ms;
  const std::uint64_t term = cluster.status(leader).term;
  grow();
  EXPECT_EQ(cluster.status(leader).term, term);
  cluster.machine(leader).lose_power();
  cluster.machine(other(0)).lose_power();
  EXPECT_TRUE(cluster.commits(10, 2s));
  EXPECT_TRUE(cluster.reads_everything(4));
  EXPECT_THROW(cluster.log(cluster.leader().value()).seat(5, {"r5", {"r5", 1}}), Error);
}

TEST_P(Changing, AFormerLeaderThatMissedTheFourthSeatDoesNotRefuseTheFifth) {
  EXPECT_THAT(cluster.log(leader).seat(4, {"r4", {"r4", 1}}), HasSubstr("those ahead of it"));
  run_for(200ms);
  EXPECT_EQ(serial(), 0U);
}

TEST_P(Changing, AFolderFromBeforeItsSeatRejoinsWithAFileThatListsNoFounder) {
  const std::size_t first = cluster.add_machine(other(0));
  run_for(1s);
  const sim::DiskImage unseated = cluster.disk(first).durable_image();
  ASSERT_TRUE(cluster.seat(first));
  ASSERT_TRUE(cluster.seat(cluster.add_machine(other(1))));
  const std::size_t last = cluster.add_machine(leader);
  cluster.file(first) = cluster.file(last);
  restart_from(first, unseated);
  ASSERT_TRUE(opens(first, 5s)) << cluster.status(first).dispute;
  EXPECT_TRUE(cluster.seat(last));
}

TEST_P(Changing, EveryFounderIsReplacedWhileItRuns) {
  cluster.load_period = 5ms;
  for (const std::size_t seat : {leader, other(0), other(1)}) {
    ASSERT_TRUE(cluster.seat(cluster.add_machine(seat)));
  }
  run_for(500ms);
  for (std::size_t founder = 0; founder < 3; ++founder)
    EXPECT_FALSE(cluster.status(founder).seated);
  cluster.machine(cluster.settle()).lose_power();
  EXPECT_TRUE(cluster.commits(10, 2s));
}

TEST_P(Changing, AStandInRestartsAClusterAndFencesTheOldHolder) {
  ASSERT_TRUE(cluster.seat(cluster.add_machine(other(1))));
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) cluster.machine(rank).lose_power();
  cluster.machine(other(0)).reboot();
  cluster.machine(3).reboot();
  cluster.load_period = 5ms;
  const std::size_t spare = cluster.add_machine(leader);
  EXPECT_FALSE(cluster.commits(1, 2s));
  stand_in(spare, other(0));
  EXPECT_TRUE(cluster.commits(10, 2s));
  cluster.machine(leader).reboot();
  EXPECT_TRUE(await([&] { return !cluster.status(leader).seated; }));
}

TEST_P(Changing, AReplacedProcessHasItsSeatAgainOnlyAfterARestart) {
  const std::size_t former = other(0);
  const std::size_t successor = cluster.add_machine(former);
  ASSERT_TRUE(cluster.seat(successor));
  ASSERT_TRUE(await([&] { return !cluster.status(former).seated; }));
  cluster.scrap(successor);
  stand_in(former, leader);
  ASSERT_FALSE(cluster.status(former).gated);
  ASSERT_TRUE(await([&] { return cluster.status(former).seated; }, 1s));
  EXPECT_TRUE(cluster.status(former).gated) << "it starts again, and so goes through the gate";
  cluster.machine(former).kill();
}

TEST_P(Changing, AFounderThatRestartsWithAFileOfFiveStillCountsThree) {
  const std::size_t fourth = cluster.add_machine(3);
  const std::size_t fifth = cluster.add_machine(4);
  cluster.file(fourth)[4] = cluster.replica(fifth);
  for (const std::size_t rank : {other(0), fourth, fifth}) {
    cluster.file(rank) = cluster.file(fourth);
    cluster.machine(rank).kill();
    cluster.machine(rank).reboot();
  }
  ASSERT_TRUE(opens(other(0), 1s));
  cluster.machine(other(1)).lose_power();
  cluster.load_period = 5ms;
  EXPECT_TRUE(cluster.commits(200, 3s));
  // With the other two it would be three of five.
  cluster.machine(leader).lose_power();
  run_for(100ms);
  EXPECT_FALSE(cluster.commits(1, 3s));
  EXPECT_FALSE(cluster.status(fourth).seated || cluster.status(fifth).seated);
}

TEST_P(Changing, ALeaderThatHasCommittedNothingChangesNothing) {
  const std::size_t newcomer = cluster.add_machine(3);
  starved = {0, 1, 2};
  const std::uint64_t term = cluster.status(leader).term;
  cluster.log(leader).hand_over();
  ASSERT_TRUE(await([&] { return cluster.status(leader).term > term; }));
  run_for(300ms);
  EXPECT_THAT(cluster.ask_to_seat(newcomer), HasSubstr("has yet to commit"));
  starved = {};
  run_for(500ms);
  EXPECT_EQ(serial(), 0U);
}

TEST_P(Changing, NoChangeFollowsOneThatIsNotCommitted) {
  const std::size_t first = cluster.add_machine(3);
  const std::size_t second = cluster.add_machine(other(0));
  starved = {0, 1, 2};
  EXPECT_EQ(cluster.ask_to_seat(first), "");
  EXPECT_THAT(cluster.ask_to_seat(second), HasSubstr("not yet committed"));
  starved = {};
  EXPECT_TRUE(await([&] { return cluster.votes(first); }));
}

TEST_P(Changing, AHealthyVoterIsNotGivenUpWhileAnotherIsDown) {
  cluster.machine(other(0)).lose_power();
  run_for(1s);
  cluster.load_period = 5ms;
  for (const std::size_t seat : {other(1), leader}) {
    EXPECT_FALSE(cluster.seat(cluster.add_machine(seat), 500ms));
    EXPECT_TRUE(cluster.commits(10, 200ms));
  }
  EXPECT_TRUE(cluster.seat(cluster.add_machine(other(0))));
}

TEST_P(Changing, ANewcomerVotesOnlyOnceItHasCaughtUp) {
  const std::size_t newcomer = cluster.add_machine(3);
  starved = {newcomer};
  ASSERT_TRUE(admit(newcomer));
  starved = {};
  // It has passed its gate and says that it is fit, but falls behind before the leader hears that.
  hold = [&](std::size_t from, std::size_t, const Message& message) {
    if (from == newcomer && message.answer().fit()) starved = {newcomer};
    return false;
  };
  cluster.load_period = 5ms;
  run_for(1s);
  EXPECT_EQ(serial(), 1U);
  cluster.machine(other(0)).lose_power();
  EXPECT_TRUE(cluster.commits(10, 200ms));
}

TEST_P(Changing, FiveAreNotReachedBehindAFoundersBack) {
  // Otherwise the other two founders, once wiped, would agree with it that they are still three.
  const std::size_t ignorant = other(0);
  const std::size_t fourth = cluster.add_machine(3);
  ASSERT_EQ(cluster.ask_to_seat(fourth), "");
  cluster.machine(ignorant).lose_power();
  EXPECT_FALSE(cluster.seat(fourth, 2s));
  cluster.machine(ignorant).reboot();
  EXPECT_TRUE(cluster.seat(fourth));
}

TEST_P(Changing, WipedFoundersWithTheOldFileWaitForTheNewcomers) {
  grow();
  starved = {other(0), other(1)};
  cluster.append(leader);
  ASSERT_TRUE(cluster.commits(1, 100ms));
  for (const std::size_t rank : {3, 4}) cluster.machine(rank).lose_power();
  restart_from(leader, {});
  restart_from(other(0), {});
  starved = {};
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 3s));
}

TEST_P(Changing, TheGateWaitsForANewcomerThatAloneKnowsOfItsVote) {
  const std::size_t newcomer = cluster.add_machine(other(1));
  ASSERT_TRUE(admit(newcomer));
  starved = {other(0)};
  // The founder that stays never hears that the newcomer's vote is committed.
  drop = [&](std::size_t, std::size_t to, const Message& message) {
    return to == other(0) && message.roster().serial() == 2;
  };
  ASSERT_TRUE(await([&] { return serial() == 2; }));
  cluster.append(leader);
  ASSERT_TRUE(cluster.commits(1, 50ms));
  cluster.machine(newcomer).lose_power();
  restart_from(leader, {});
  starved = {};
  run_for(1ms);
  ASSERT_EQ(serial_at(other(0)), 1U);
  cluster.load_period = 5ms;
  EXPECT_FALSE(cluster.commits(1, 3s));
}

TEST_P(Changing, ANewVoterCountsOnlyFromTheEntryThatGivesItTheVote) {
  const std::size_t newcomer = cluster.add_machine(other(1));
  ASSERT_TRUE(admit(newcomer));
  starved = {other(0)};
  cluster.append(leader);
  bool was_promoted = false;
  // The newcomer has that entry, and goes on saying so, but never gets the one that follows.
  cluster.tamper = [&, inner = cluster.tamper](std::size_t from, std::size_t to, Message& message) {
    if (to == newcomer && carries_change(message, 2)) {
      was_promoted = true;
      starved.insert(newcomer);
    }
    if (was_promoted && message.appended().rejected() && from == newcomer) {
      message.mutable_appended()->set_rejected(false);
    }
    return inner(from, to, message);
  };
  const std::size_t before = cluster.committed();
  ASSERT_TRUE(await([&] { return was_promoted; }));
  run_for(300ms);
  EXPECT_EQ(cluster.committed(), before);
}

TEST_P(Changing, ANewcomerWithTheLongestLogHoldsNobodyUp) {
  const std::size_t newcomer = cluster.add_machine(3);
  cluster.tamper = [&, inner = cluster.tamper](std::size_t from, std::size_t to, Message& message) {
    if (from == newcomer && message.has_answer()) message.mutable_answer()->set_fit(false);
    return inner(from, to, message);
  };
  ASSERT_TRUE(admit(newcomer));
  ASSERT_TRUE(opens(newcomer, 1s));
  starved = {other(0), other(1)};
  cluster.append(leader);
  run_for(30ms);
  restart_from(leader, {});
  for (const std::size_t rank : {other(0), other(1)}) {
    cluster.machine(rank).kill();
    cluster.machine(rank).reboot();
  }
  starved = {};
  cluster.load_period = 5ms;
  EXPECT_TRUE(cluster.commits(10, 3s));
}

TEST_P(Changing, ALeaverKeepsItsVoteUntilItsRemovalIsCommitted) {
  const std::size_t newcomer = cluster.add_machine(other(1));
  starved = {other(0)};
  cluster.append(leader);
  ASSERT_TRUE(cluster.commits(1, 100ms));
  ASSERT_EQ(cluster.ask_to_seat(newcomer), "");
  run_for(30ms);
  restart_from(leader, {});
  // Only the leaver has the entry now, so only it may lead.
  EXPECT_TRUE(await([&] { return cluster.leader() == other(1); }));
}

TEST_P(Changing, ANewVoterCommitsNothingAheadOfItsOwnVote) {
  const std::size_t newcomer = cluster.add_machine(other(1));
  hold = [&](std::size_t from, std::size_t, const Message&) { return from == newcomer; };
  ASSERT_TRUE(admit(newcomer));
  run_for(100ms);
  starved = {other(0)};
  cluster.append(leader);
  run_for(30ms);
  // The leader's disk has that entry, and will not get the one that gives the vote.
  stall(leader, true);
  hold = nullptr;
  const std::size_t before = cluster.committed();
  ASSERT_TRUE(await(
      [&] { return cluster.status(newcomer).votes && !cluster.status(newcomer).gated; }, 600ms));
  run_for(100ms);
  EXPECT_EQ(cluster.committed(), before);
}

TEST_P(Changing, ALeaderInTheMiddleOfAChangeVouchesForNobody) {
  starved = {0, 1, 2};
  ASSERT_EQ(cluster.ask_to_seat(cluster.add_machine(3)), "");
  run_for(20ms);
  int answers = 0;
  drop = [&](std::size_t from, std::size_t, const Message& message) {
    answers += from == leader && message.has_answer() ? 1 : 0;
    EXPECT_FALSE(message.answer().leader());
    return false;
  };
  run_for(200ms);
  EXPECT_GT(answers, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Changing, testing::Range(1, 9));

/// The serial of the last roster in the replica's sealed segments, or 0.
std::uint64_t newest_sealed_change(LogCluster& cluster, std::size_t rank) {
  std::uint64_t serial = 0;
  const sim::DiskImage image = cluster.disk(rank).durable_image();
  for (const std::string& name : cluster.sealed_segments(rank)) {
    std::string_view bytes = image.at(name);
    EXPECT_TRUE(Folder(cluster.disk(rank), "test").take_header(bytes, name));
    const Index last = SegmentName::parse(name).value().last.value().index;
    for (wire::LogEntry entry; entry.index() < last && take_block(bytes, entry);) {
      serial = std::max(serial, entry.roster().serial());
    }
  }
  return serial;
}

TEST(Membership, APowerCutAtAnyDiskCallOfAReplacementLosesNothing) {
  for (int calls = 1; calls <= 120; ++calls) {
    SCOPED_TRACE(calls);
    LogCluster cluster(calls, 3, {.segment_bytes = 1});
    const std::size_t leader = cluster.settle();
    ASSERT_TRUE(cluster.commits(10, 5s));
    cluster.world().run_for(200ms);
    const std::size_t newcomer = cluster.add_machine((leader + 1) % 3);
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      cluster.disk(rank).faults.calls_until_power_cut = calls;
    }
    cluster.seat(newcomer, 300ms);
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      cluster.machine(rank).lose_power();
      cluster.disk(rank).faults = {};
      const std::uint64_t sealed = newest_sealed_change(cluster, rank);
      cluster.machine(rank).reboot();
      EXPECT_GE(cluster.log(rank).roster().serial(), sealed);
    }
    ASSERT_TRUE(cluster.seat(newcomer));
    ASSERT_TRUE(cluster.commits(10, 5s) && cluster.converges(5s));
    EXPECT_TRUE(cluster.reads_everything(newcomer));
    ASSERT_EQ(cluster.violation(), "");
  }
}

/// The first violation when `forge` has its way with each roster that a leader sends out.
std::string violation_with(const std::function<void(wire::Roster&)>& forge) {
  LogCluster cluster(1, 3);
  cluster.settle();
  cluster.tamper = [&](std::size_t, std::size_t, Message& message) {
    if (!message.has_append()) return true;
    for (wire::LogEntry& entry : *message.mutable_append()->mutable_entries()) {
      if (entry.has_roster()) forge(*entry.mutable_roster());
    }
    return true;
  };
  cluster.seat(cluster.add_machine(3), 1s);
  return cluster.violation();
}

TEST(MembershipSabotage, TheCheckerSeesAChangeFromThreeVotersToFive) {
  const auto forge = [](wire::Roster& roster) {
    roster = wire::with_holder(roster, 4, make_seat("r4", {"r4", 1}));
    for (wire::Seat& seat : *roster.mutable_seats()) seat.set_votes(true);
    roster.mutable_seats(4)->set_host("r3");
    roster.mutable_seats(4)->set_port(2);
  };
  EXPECT_THAT(violation_with(forge), HasSubstr("several votes"));
}

TEST(MembershipSabotage, TheCheckerSeesAChangeThatComesTooSoon) {
  EXPECT_THAT(violation_with([](wire::Roster& roster) { roster.set_serial(roster.serial() + 1); }),
              HasSubstr("not committed"));
}

TEST(MembershipSabotage, TheCheckerSeesAnEntryThatOnlyTheOldMajorityHolds) {
  LogCluster cluster(1, 3);
  ASSERT_TRUE(cluster.seat(cluster.add_machine(3)) && cluster.seat(cluster.add_machine(4)));
  const std::size_t leader = cluster.settle();
  const std::size_t holder = leader == 0 ? 1 : 0;
  Index acknowledged = 0;
  // Only one follower gets entries, and the others echo what it says.
  cluster.tamper = [&](std::size_t from, std::size_t to, Message& message) {
    if (message.has_append() && to != holder) message.mutable_append()->clear_entries();
    if (!message.has_appended()) return true;
    if (from == holder) acknowledged = message.appended().last().index();
    message.mutable_appended()->set_rejected(false);
    message.mutable_appended()->mutable_last()->set_index(acknowledged);
    return true;
  };
  cluster.world().run_for(300ms);
  EXPECT_THAT(cluster.violation(), HasSubstr("is on 2 disks"));
}

}  // namespace
}  // namespace comove::log
