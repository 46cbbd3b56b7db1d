// Two of five replicas are away, and the other three excuse them.
#include <gmock/gmock.h>

#include "sim/log/scripted.hpp"
#include "wire/era.hpp"

namespace comove::log {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

/// All five are well.
struct InZones : Scripted {
  InZones() : Scripted(5, {.has_zone = true}) {}

  void take_the_two_away() {
    for (const std::size_t rank : away) cluster.network().isolate(LogCluster::host(rank));
  }
  void let_the_two_return() {
    for (const std::size_t rank : away) cluster.network().rejoin(LogCluster::host(rank));
  }
  void separate_from_the_two(std::size_t rank) {
    for (const std::size_t other : away) separate(rank, other);
  }

  /// Whether each of the three comes to excuse this many.
  bool come_to_excuse(std::size_t count) {
    const auto does = [&](std::size_t rank) {
      return cluster.status(rank).excused.size() == count;
    };
    return await([&] { return does(leader) && std::ranges::all_of(near, does); }, 3s);
  }

  bool goes_on() {
    cluster.load_period = 5ms;
    return cluster.commits(20, 3s);
  }

  bool survives_a_restart(std::size_t rank) {
    restart_from(rank, cluster.disk(rank).durable_image());
    return opens(rank, 3s) && goes_on();
  }

  /// The two commit an entry with the leader alone, and go.
  void leave_an_entry_to_the_two() {
    starved = {near[0], near[1]};
    cluster.append(leader);
    ASSERT_TRUE(cluster.commits(1, 1s));
    take_the_two_away();
  }

  const std::array<std::size_t, 2> near{follower(0), follower(1)};
  const std::array<std::size_t, 2> away{follower(2), follower(3)};
};

TEST_P(InZones, ALeaderThatLosesOneLinkAndThenDiesExcusesNobody) {
  separate_from_the_two(leader);
  run_for(4s);
  EXPECT_THAT(cluster.status(leader).excused, IsEmpty());
  cluster.machine(leader).lose_power();
  EXPECT_TRUE(goes_on());
}

TEST_P(InZones, NorDoesAZoneOfTwo) {
  for (const std::size_t rank : {leader, near[0]}) separate_from_the_two(rank);
  run_for(4s);
  for (const std::size_t rank : {leader, near[0]}) cluster.machine(rank).lose_power();
  EXPECT_TRUE(goes_on());
}

TEST_P(InZones, OneWhoseDiskIsFullIsExcusedWithOneThatIsDead) {
  cluster.machine(away[0]).lose_power();
  sim::Disk& disk = cluster.disk(away[1]);
  disk.faults.capacity_bytes -= disk.free_bytes();
  ASSERT_TRUE(goes_on());
  EXPECT_TRUE(come_to_excuse(2));
  EXPECT_TRUE(survives_a_restart(leader));
  disk.faults = {};
}

TEST_P(InZones, ItIsExcusedAsSoonIfNothingIsWrittenToIt) {
  cluster.machine(away[0]).lose_power();
  sim::Disk& disk = cluster.disk(away[1]);
  disk.faults.capacity_bytes -= disk.free_bytes();
  EXPECT_TRUE(come_to_excuse(2));
  disk.faults = {};
}

TEST_P(InZones, ALeaderWhoseMajorityHasAFullDiskHandsOverToOneThatHearsSoundOnes) {
  for (const std::size_t rank : {leader, near[0]}) separate_from_the_two(rank);
  sim::Disk& disk = cluster.disk(near[0]);
  disk.faults.capacity_bytes -= disk.free_bytes();
  EXPECT_TRUE(goes_on());
  disk.faults = {};
}

TEST_P(InZones, AZoneThatIsLostWhileANewcomerHasNoVoteIsExcused) {
  const std::size_t newcomer = cluster.add_machine(away[0]);
  cluster.machine(newcomer).lose_power();
  cluster.scrap(away[0]);
  run_for(1s);
  cluster.ask_to_seat(newcomer);
  ASSERT_TRUE(await([&] { return cluster.is_member(newcomer); }));
  take_the_two_away();
  EXPECT_TRUE(come_to_excuse(2));
  EXPECT_TRUE(survives_a_restart(leader));
}

TEST_P(InZones, APledgeIsWorthNothingUntilItsHoldersHaveWhatCameBeforeIt) {
  const sim::DiskImage old = cluster.disk(leader).durable_image();
  leave_an_entry_to_the_two();
  run_for(3s);
  EXPECT_THAT(cluster.status(leader).excused, IsEmpty());
  restart_from(leader, old);
  EXPECT_FALSE(opens(leader, 3s));
}

struct Excused : InZones {
  Excused() {
    take_the_two_away();
    EXPECT_TRUE(come_to_excuse(2));
    run_for(300ms);
  }

  /// They return, commit an entry with the leader alone, and go again. The leader then restarts on
  /// a disk from the time when they were excused.
  void lose_an_entry_after_their_return() {
    const sim::DiskImage old = cluster.disk(leader).durable_image();
    let_the_two_return();
    ASSERT_TRUE(come_to_excuse(0));
    run_for(300ms);
    ASSERT_EQ(cluster.settle(), leader);
    leave_an_entry_to_the_two();
    restart_from(leader, old);
    run_for(20ms);  // The entry may still be on its way.
    starved.clear();
  }

  void boot_the_two(bool with_their_disks) {
    for (const std::size_t rank : away) {
      restart_from(rank, with_their_disks ? cluster.disk(rank).durable_image() : sim::DiskImage{});
    }
    let_the_two_return();
  }

  /// They return, and commit an entry with the leader alone. That is cut off, and they lose it.
  void leave_an_entry_to_the_leader() {
    let_the_two_return();
    ASSERT_TRUE(come_to_excuse(0));
    run_for(300ms);
    ASSERT_EQ(cluster.settle(), leader);
    leave_an_entry_to_the_two();
    boot_the_two(false);
    cluster.network().isolate(LogCluster::host(leader));
  }

  bool come_to_be_ready(const std::vector<std::size_t>& ranks) {
    const auto is_ready = [&](std::size_t rank) {
      const Status status = cluster.status(rank);
      return !status.gated && !status.catching_up && status.leader && status.is_heard &&
             !status.awaits_release;
    };
    return await([&] { return std::ranges::all_of(ranks, is_ready); });
  }
  bool all_come_to_be_ready() { return come_to_be_ready(cluster.members()); }

  bool survives_the_loss_of_two_once_ready() {
    if (!all_come_to_be_ready()) return false;
    for (const std::size_t rank : {leader, near[0]}) cluster.machine(rank).lose_power();
    return goes_on();
  }

  /// Only the leader and the two can reach each other.
  void swap_the_near_for_the_two() {
    for (const std::size_t rank : near) cluster.network().isolate(LogCluster::host(rank));
    let_the_two_return();
    cluster.load_period = 5ms;
  }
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

TEST_P(Excused, EachMayRestartTheMomentThatTheLastHasRejoined) {
  cluster.load_period = 5ms;
  for (const std::size_t rank : {leader, leader, near[0], leader, near[1], near[1], near[0]}) {
    restart_from(rank, cluster.disk(rank).durable_image());
    ASSERT_TRUE(opens(rank, 3s));
  }
  EXPECT_TRUE(goes_on());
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

TEST_P(Excused, TheyStandInForOneOfTheRestThatFailedBeforeTheyReturned) {
  cluster.machine(leader).lose_power();
  run_for(1s);
  let_the_two_return();
  EXPECT_TRUE(goes_on());
}

TEST_P(Excused, TheyAlsoStandInForItAfterABoot) {
  const wire::Era era = wire::era_of(cluster.status(leader).term);
  ASSERT_TRUE(goes_on());
  cluster.machine(GetParam() % 2 == 0 ? leader : near[0]).lose_power();
  run_for(1s);
  boot_the_two(GetParam() > 4);
  EXPECT_TRUE(cluster.commits(20, 5s));
  EXPECT_TRUE(opens(away[0], 3s) && opens(away[1], 3s));
  EXPECT_EQ(wire::era_of(cluster.status(away[0]).term), era);
}

TEST_P(Excused, OneThatRestartsKeepsItsPledgeUntilThatHasGivenItAFloor) {
  cluster.machine(near[0]).lose_power();
  let_the_two_return();
  separate_from_the_two(near[0]);
  ASSERT_TRUE(goes_on());
  // A follower does not vouch while it is writing.
  stall(near[1], true);
  cluster.machine(near[0]).reboot();
  run_for(300ms);
  stall(near[1], false);
  EXPECT_TRUE(opens(near[0], 3s));
}

TEST_P(Excused, OneThatBootsAloneStandsInForAFullDisk) {
  sim::Disk& disk = cluster.disk(near[0]);
  disk.faults.capacity_bytes -= disk.free_bytes();
  disk.faults.syncs_fail = true;
  cluster.load_period = 5ms;
  separate(leader, near[1]);
  ASSERT_TRUE(await([&] { return !cluster.status(leader).leading; }));
  cluster.network().heal();
  take_the_two_away();
  run_for(2s);
  restart_from(away[0], cluster.disk(away[0]).durable_image());
  cluster.network().rejoin(LogCluster::host(away[0]));
  EXPECT_TRUE(opens(away[0], 5s));
  EXPECT_TRUE(goes_on());
  disk.faults = {};
}

TEST_P(Excused, TheyStandInForTwoTheMomentThatAllAreReady) {
  boot_the_two(true);
  // The last of the three is slow to get its withdrawal through.
  hold = [&](std::size_t from, std::size_t to, const Message& message) {
    return from == near[1] && std::ranges::count(away, to) == 0 && message.poll().has_pledge() &&
           message.poll().pledge().circle() == 0;
  };
  if (!all_come_to_be_ready()) hold = nullptr;
  EXPECT_TRUE(survives_the_loss_of_two_once_ready());
}

TEST_P(Excused, AlsoIfTheyWereOnlyCutOff) {
  let_the_two_return();
  EXPECT_TRUE(survives_the_loss_of_two_once_ready());
}

TEST_P(Excused, AlsoIfTheReleaseIsSlowToArrive) {
  let_the_two_return();
  drop = [&](std::size_t from, std::size_t to, const Message& message) {
    return to == near[1] && std::ranges::count(away, from) == 0 && message.has_answer() &&
           !message.answer().has_pledge();
  };
  if (!all_come_to_be_ready()) drop = nullptr;
  EXPECT_TRUE(survives_the_loss_of_two_once_ready());
}

TEST_P(Excused, AlsoIfOneOfTheRestIsSlowToHearOfThem) {
  let_the_two_return();
  separate_from_the_two(near[1]);
  ASSERT_TRUE(all_come_to_be_ready());
  cluster.network().heal();
  EXPECT_TRUE(survives_the_loss_of_two_once_ready());
}

TEST_P(Excused, AlsoIfOnlyItsMakerKnowsOfAPledge) {
  // It takes the two for gated, and they hear nothing of its pledge.
  cluster.tamper = [&](std::size_t from, std::size_t to, Message& message) {
    if (from == near[1] && message.has_poll()) message.mutable_poll()->mutable_pledge()->Clear();
    if (!message.has_answer()) return true;
    if (from == near[1]) message.mutable_answer()->clear_excuses();
    if (to != near[1]) return true;
    message.mutable_answer()->clear_sound();
    if (std::ranges::count(away, from) > 0) message.mutable_answer()->set_gated(true);
    return true;
  };
  let_the_two_return();
  run_for(1s);
  if (!all_come_to_be_ready()) cluster.tamper = nullptr;
  EXPECT_TRUE(survives_the_loss_of_two_once_ready());
}

TEST_P(Excused, ThePledgeOfOneThatIsDeadKeepsNobodyFromBeingReady) {
  EXPECT_TRUE(come_to_be_ready({leader, near[0], near[1]}));
  cluster.machine(near[1]).lose_power();
  let_the_two_return();
  EXPECT_TRUE(come_to_be_ready({leader, near[0], away[0], away[1]}));
}

TEST_P(Excused, TheirGatesWaitForOneThatHasCountedThemAgainThoughOneHolderStillVouches) {
  drop = [&](std::size_t from, std::size_t to, const Message& message) {
    return from == leader && to == near[0] && message.poll().has_pledge();
  };
  leave_an_entry_to_the_leader();
  run_for(20ms);  // The entry may still be on its way.
  starved.clear();
  EXPECT_FALSE(opens(away[0], 5s));
}

TEST_P(Excused, AHolderThatHasCommittedWithoutItsDiskSpeaksForNobody) {
  // One stays bound, since its withdrawal is lost.
  drop = [&](std::size_t from, std::size_t, const Message& message) {
    return from == near[0] && message.poll().has_pledge();
  };
  let_the_two_return();
  run_for(2s);
  ASSERT_EQ(cluster.settle(), leader);
  stall(leader, true);
  starved = {near[1]};
  cluster.append(leader);
  run_for(50ms);
  cluster.network().isolate(LogCluster::host(near[0]));
  boot_the_two(false);
  EXPECT_FALSE(await([&] { return cluster.status(away[0]).term > 1; }, 3s));
}

TEST_P(Excused, AnAcknowledgementThatIsOlderThanTheReleaseIsNotCounted) {
  // One of them stores an entry, but nothing that it says reaches the leader yet.
  hold = [&](std::size_t from, std::size_t to, const Message&) {
    return from == away[0] && to == leader && entry != 0;
  };
  drop = [&](std::size_t from, std::size_t to, const Message& message) {
    return message.has_answer() && std::ranges::count(away, from) > 0 &&
           (entry == 0 || (from == away[0] && to == leader));
  };
  let_the_two_return();
  run_for(2s);
  starved = {near[0], near[1]};
  entry = cluster.append(leader);
  ASSERT_TRUE(come_to_excuse(0));
  run_for(200ms);
  hold = nullptr;
  EXPECT_FALSE(cluster.commits(1, 1s));
  drop = nullptr;
  EXPECT_TRUE(cluster.commits(1, 1s));
}

TEST_P(Excused, TheyCountOnceAnyOfTheRestHasHeardThem) {
  for (const std::size_t rank : {leader, near[0]}) separate_from_the_two(rank);
  let_the_two_return();
  run_for(2s);
  for (const std::size_t rank : {leader, near[0]}) cluster.machine(rank).lose_power();
  EXPECT_TRUE(goes_on());
}

TEST_P(Excused, OneThatIsStillCatchingUpStandsInToo) {
  starved = {away[0]};
  ASSERT_TRUE(goes_on());
  restart_from(away[0], {});
  cluster.network().rejoin(LogCluster::host(away[0]));
  run_for(2s);
  ASSERT_TRUE(cluster.status(away[0]).gated);
  ASSERT_THAT(cluster.status(leader).excused, SizeIs(2));
  cluster.machine(near[0]).lose_power();
  run_for(3s);
  starved.clear();
  EXPECT_TRUE(goes_on());
}

TEST_P(Excused, ARestartIsStillSafeWhileOneOfThemIsReplaced) {
  const std::size_t newcomer = cluster.add_machine(away[0]);
  cluster.machine(newcomer).lose_power();
  cluster.scrap(away[0]);
  cluster.ask_to_seat(newcomer);
  ASSERT_TRUE(await([&] { return cluster.is_member(newcomer); }));
  EXPECT_TRUE(survives_a_restart(near[0]));
  cluster.machine(newcomer).reboot();
  EXPECT_TRUE(cluster.seat(newcomer));
  EXPECT_TRUE(come_to_excuse(0));
  EXPECT_TRUE(survives_a_restart(near[1]));
}

TEST_P(Excused, TheirEmptyDisksDoNotKeepAThirdFromBeingRefilled) {
  for (const std::size_t rank : {away[0], away[1], near[0]}) restart_from(rank, {});
  let_the_two_return();
  EXPECT_TRUE(goes_on());
  EXPECT_TRUE(cluster.converges(5s));
}

TEST_P(Excused, TheyCountForNothingWithOneThatHearsNoOtherOfTheRest) {
  swap_the_near_for_the_two();
  EXPECT_FALSE(cluster.commits(1, 3s));
}

TEST_P(Excused, NorWithItsNextBoot) {
  restart_from(leader, {});
  ASSERT_TRUE(opens(leader, 3s));
  swap_the_near_for_the_two();
  EXPECT_FALSE(cluster.commits(1, 3s));
}

TEST_P(Excused, NorWithOneWhoseWithdrawalHasReachedNobody) {
  drop = [&](std::size_t from, std::size_t to, const Message& message) {
    return from == leader && message.has_poll() && std::ranges::count(near, to) > 0;
  };
  let_the_two_return();
  run_for(2s);
  swap_the_near_for_the_two();
  EXPECT_FALSE(cluster.commits(1, 3s));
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

TEST_P(Excused, AGateWaitsForThemOnceTheyHaveCountedAgain) {
  lose_an_entry_after_their_return();
  EXPECT_FALSE(opens(leader, 3s));
}

TEST_P(Excused, AGateWaitsForThemThoughOnlyOneHolderHasLetGo) {
  drop = [&](std::size_t from, std::size_t to, const Message& message) {
    return from == leader && to == near[0] && message.poll().has_pledge();
  };
  lose_an_entry_after_their_return();
  EXPECT_FALSE(opens(leader, 3s));
}

/// The checkers must object, so the log is not healed afterwards.
struct ExcusedSabotage : Excused {
  void TearDown() override {}
};

TEST_P(ExcusedSabotage, AnEntryIsLostIfTheHoldersVouchForAPledgeThatWasWithdrawn) {
  lose_an_entry_after_their_return();
  cluster.tamper = [&](std::size_t, std::size_t to, Message& message) {
    if (to != leader || !message.has_answer()) return true;
    message.mutable_answer()->set_vouches(true);
    message.mutable_answer()->mutable_pledge()->set_circle(
        Voters().set(leader).set(near[0]).set(near[1]).to_ulong());
    return true;
  };
  run_for(3s);
  EXPECT_THAT(cluster.violation(), testing::HasSubstr("is on 2 disks"));
}

TEST_P(ExcusedSabotage, AnEntryIsLostIfTheHoldersSpeakForOneThatIsFree) {
  leave_an_entry_to_the_leader();
  run_for(20ms);
  const Voters circle = Voters().set(leader).set(near[0]).set(near[1]);
  cluster.tamper = [&](std::size_t from, std::size_t, Message& message) {
    for (std::size_t rank = 0; message.has_answer() && circle[from] && rank <= leader; ++rank) {
      message.mutable_answer()->add_vouched_circles(rank == leader ? circle.to_ulong() : 0);
    }
    return true;
  };
  cluster.load_period = 5ms;
  await([&] { return !cluster.violation().empty(); }, 3s);
  // Either checker may be the first to miss the entry.
  EXPECT_THAT(cluster.violation(), testing::ContainsRegex("disks|applied a different history"));
}

TEST(Excusing, TakesOnlyOneReplicaThatKnowsOfZonesThoughThatIsLostAndTheRestRestart) {
  LogCluster cluster(1, 5, {}, [](Config& config) { config.has_zone = config.rank == 4; });
  cluster.settle();
  cluster.world().run_for(300ms);
  for (const std::size_t rank : {3, 4}) cluster.machine(rank).lose_power();
  cluster.world().run_for(3s);
  for (const std::size_t rank : {0, 1, 2, 0}) {
    cluster.machine(rank).kill();
    cluster.machine(rank).reboot();
    ASSERT_TRUE(cluster.commits(20, 3s));
  }
  EXPECT_EQ(cluster.violation(), "");
}

TEST(Excusing, NeverHappensWithoutZones) {
  LogCluster cluster(1, 5);
  cluster.settle();
  for (const std::size_t rank : {3, 4}) cluster.machine(rank).lose_power();
  cluster.world().run_for(4s);
  EXPECT_THAT(cluster.status(0).excused, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExcusedSabotage, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, InZones, testing::Range(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, Excused, testing::Range(1, 9));

}  // namespace
}  // namespace comove::log
