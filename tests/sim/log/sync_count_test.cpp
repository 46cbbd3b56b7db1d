// Followers that count the majority themselves. Random faults meet the same rule elsewhere.
#include <gmock/gmock.h>

#include "sim/log/scripted.hpp"

namespace comove::log {
namespace {

/// The leader hears no acknowledgement, so only a follower's own count can commit an entry.
class Counting : public Scripted {
 protected:
  explicit Counting(std::size_t replicas) : Scripted(replicas) {
    cluster.urgent_every = 1;
    drop = [this](std::size_t /*from*/, std::size_t to, const Message& message) {
      return to == leader && message.has_appended();
    };
  }

  /// Turns the next message from `from` to `to` into a word for `entry`.
  void vouch(std::size_t from, std::size_t to) {
    const Position stored{cluster.status(leader).term, entry};
    const auto is_said = std::make_shared<bool>();
    cluster.tamper = [=, inner = cluster.tamper](std::size_t a, std::size_t b, Message& message) {
      if (a == from && b == to && message.append().entries().empty() && !message.has_roster() &&
          !std::exchange(*is_said, true)) {
        to_wire(stored, message.mutable_synced()->mutable_stored());
      }
      return inner(a, b, message);
    };
    ASSERT_TRUE(await([&] { return *is_said; }, 140ms));
  }

  bool applies(std::size_t rank, Duration limit = 40ms) {
    return await([&] { return cluster.status(rank).applied >= entry; }, limit);
  }
};

class CountingOfThree : public Counting {
 protected:
  CountingOfThree() : Counting(3) {}

  /// The first follower has an entry in memory, and the leader's word that it is stored. The
  /// leader then loses it, and rejoins.
  void lose_the_leaders_copy() {
    const sim::DiskImage before = cluster.disk(leader).durable_image();
    starved.insert(follower(1));
    stall(follower(0), true);
    entry = cluster.append(leader);
    run_for(25ms);
    ASSERT_NE(cluster.disk(leader).durable_image(), before);
    drop = [](std::size_t /*from*/, std::size_t /*to*/, const Message& message) {
      return message.has_vote_request();
    };
    restart_from(leader, before);
    ASSERT_TRUE(opens(leader, 500ms));
    run_for(10ms);
  }
};

class CountingOfFive : public Counting {
 protected:
  CountingOfFive() : Counting(5) {}
};

TEST_P(CountingOfThree, AFollowerAppliesAnUrgentEntryBeforeTheLeaderDoes) {
  entry = cluster.append(leader);
  EXPECT_TRUE(applies(follower(0)));
  EXPECT_LT(cluster.status(leader).applied, entry);
}

TEST_P(CountingOfThree, AUsualEntryWaitsForTheLeader) {
  cluster.urgent_every = ~0ULL;
  entry = cluster.append(leader);
  EXPECT_FALSE(applies(follower(0)));
}

TEST_P(CountingOfThree, TheLeadersDiskIsWaitedFor) {
  stall(leader, true);
  entry = cluster.append(leader);
  EXPECT_FALSE(applies(follower(0)));
  stall(leader, false);
  EXPECT_TRUE(applies(follower(0)));
}

TEST_P(CountingOfThree, TheFollowersOwnDiskIsWaitedFor) {
  stall(follower(0), true);
  entry = cluster.append(leader);
  EXPECT_FALSE(applies(follower(0)));
  stall(follower(0), false);
  EXPECT_TRUE(applies(follower(0)));
}

TEST_P(CountingOfThree, AWordOfAnotherTermCountsForNothing) {
  for (const int shift : {-1, 1}) {
    const auto tamper = cluster.tamper;
    cluster.tamper = [&](std::size_t from, std::size_t to, Message& message) {
      if (message.has_synced()) {
        wire::LogPosition& stored = *message.mutable_synced()->mutable_stored();
        stored.set_term(stored.term() + shift);
      }
      return tamper(from, to, message);
    };
    entry = cluster.append(leader);
    EXPECT_FALSE(applies(follower(0), 25ms));
    cluster.tamper = tamper;
  }
}

TEST_P(CountingOfThree, AWordDiesWithItsSendersDisk) {
  lose_the_leaders_copy();
  stall(follower(0), false);
  EXPECT_FALSE(applies(follower(0)));
}

TEST_P(CountingOfThree, AWordDiesWithItsSendersSeat) {
  const std::size_t counter = follower(0);
  starved.insert(follower(1));
  stall(counter, true);
  entry = cluster.append(leader);
  run_for(25ms);
  drop = [](std::size_t /*from*/, std::size_t /*to*/, const Message& message) {
    return message.has_vote_request();
  };
  cluster.scrap(leader);
  const std::size_t heir = cluster.add_machine(leader);
  cluster.machine(heir).lose_power();
  cluster.log(counter).stand_in(cluster.make_stand_in(heir));
  stall(counter, false);
  EXPECT_FALSE(applies(counter));
}

/// The old word is said again in the new boot's name, which is as if it had not been forgotten.
TEST_P(CountingOfThree, SabotageAWordThatOutlivesItsDiskIsCaught) {
  const Term term = cluster.status(leader).term;
  lose_the_leaders_copy();
  cluster.tamper = [&](std::size_t from, std::size_t /*to*/, Message& message) {
    if (message.has_vote_request()) message.Clear();
    if (from == leader) to_wire({term, entry}, message.mutable_synced()->mutable_stored());
    return true;
  };
  run_for(200ms);
  stall(follower(0), false);
  EXPECT_TRUE(applies(follower(0)));
  EXPECT_THAT(cluster.violation(), testing::HasSubstr("is on 1 disks"));
  is_sabotaged = true;
}

TEST_P(CountingOfThree, TheLeaderIsNotCurrentUntilItHasWhatAFollowerApplied) {
  entry = cluster.append(leader);
  ASSERT_TRUE(applies(follower(0)));
  std::optional<Index> applied_when_current;
  const Handle wait = cluster.log(leader).confirm_current([&](bool is_current) {
    if (is_current) applied_when_current = cluster.status(leader).applied;
  });
  run_for(20ms);
  EXPECT_FALSE(applied_when_current);
  drop = nullptr;
  ASSERT_TRUE(await([&] { return applied_when_current.has_value(); }));
  EXPECT_GE(*applied_when_current, entry);
}

TEST_P(CountingOfThree, AWordForEntriesThatWereOverwrittenHoldsUpNoRead) {
  drop = nullptr;
  separate(leader, follower(0));
  separate(leader, follower(1));
  for (int i = 0; i < 200; ++i) entry = cluster.append(leader);
  ASSERT_TRUE(await([&] { return cluster.leader().value_or(leader) != leader; }));
  cluster.network().heal();
  run_for(1s);
  for (int tries = 0; tries < 50 && cluster.settle() != leader; ++tries) {
    drop = [&](std::size_t from, std::size_t /*to*/, const Message& message) {
      return from != leader && message.has_vote_request();
    };
    cluster.log(*cluster.leader()).hand_over();
    run_for(1s);
  }
  drop = nullptr;
  ASSERT_EQ(cluster.settle(), leader);
  ASSERT_LT(cluster.status(leader).applied, entry);
  bool is_current = false;
  const Handle wait = cluster.log(leader).confirm_current([&](bool is) { is_current = is; });
  EXPECT_TRUE(await([&] { return is_current; }, 10s));
}

TEST_P(CountingOfThree, NobodyCountsWhileTheRosterChanges) {
  drop = nullptr;
  const std::size_t newcomer = cluster.add_machine(3);
  bool is_changing = false;
  drop = [&](std::size_t /*from*/, std::size_t to, const Message& message) {
    is_changing |= std::ranges::any_of(message.append().entries(), &wire::LogEntry::has_roster);
    return is_changing && to == leader && message.has_appended();
  };
  for (int tries = 0; tries < 1000 && !is_changing; ++tries, run_for(2ms)) {
    cluster.ask_to_seat(newcomer);
  }
  ASSERT_TRUE(is_changing);
  entry = cluster.append(leader);
  EXPECT_FALSE(applies(follower(0), 25ms));
  vouch(leader, follower(0));
  EXPECT_FALSE(applies(follower(0), 5ms));
  drop = nullptr;
  EXPECT_TRUE(applies(follower(0), 1s));
  EXPECT_TRUE(cluster.seat(newcomer));
}

TEST_P(CountingOfThree, AReplicaWithoutAVoteIsNotCounted) {
  drop = nullptr;
  const std::size_t newcomer = cluster.add_machine(3);
  starved.insert(newcomer);
  entry = cluster.append(leader);
  for (int tries = 0; tries < 1000 && !cluster.is_member(newcomer); ++tries, run_for(2ms)) {
    cluster.ask_to_seat(newcomer);
  }
  run_for(200ms);
  ASSERT_TRUE(cluster.is_member(newcomer) && !cluster.votes(newcomer));
  const std::size_t counter = (leader + 1) % 3;
  stall(leader, true);
  stall((leader + 2) % 3, true);
  entry = cluster.append(leader);
  run_for(15ms);
  vouch(newcomer, counter);
  EXPECT_FALSE(applies(counter, 5ms));
}

TEST_P(CountingOfThree, AReplicaThatHasYetToRejoinDoesNotCount) {
  drop = nullptr;
  // It hears the leader, and has a floor that it cannot reach while it is sent nothing new.
  const std::size_t late = follower(0);
  const sim::DiskImage before = cluster.disk(late).durable_image();
  starved.insert(late);
  cluster.urgent_every = ~0ULL;
  entry = cluster.append(leader);
  const Index floor = cluster.append(leader);
  ASSERT_TRUE(await([&] { return cluster.status(leader).applied >= floor; }));
  starved.clear();
  cluster.tamper = [&, this](std::size_t /*from*/, std::size_t to, Message& message) {
    if (to != late || !message.has_append()) return true;
    auto& entries = *message.mutable_append()->mutable_entries();
    while (!entries.empty() && entries.rbegin()->index() >= floor) entries.RemoveLast();
    message.mutable_append()->set_committed(entry - 1);
    return true;
  };
  restart_from(late, before);
  ASSERT_TRUE(await([&] { return cluster.status(late).applied == entry - 1; }));
  run_for(100ms);
  ASSERT_TRUE(cluster.status(late).gated);
  vouch(leader, late);
  EXPECT_FALSE(applies(late, 5ms));
}

TEST_P(CountingOfFive, TwoDisksAreTooFewAndThreeAreEnough) {
  for (const std::size_t n : {1, 2, 3}) stall(follower(n), true);
  entry = cluster.append(leader);
  EXPECT_FALSE(applies(follower(0)));
  stall(follower(1), false);
  EXPECT_TRUE(applies(follower(0)));
  EXPECT_LT(cluster.status(leader).applied, entry);
}

TEST_P(CountingOfFive, FollowersVouchForNothingThatTheLeadersDiskLacks) {
  const Index vouched = cluster.append(leader);
  const sim::DiskImage before = cluster.disk(leader).durable_image();
  for (const std::size_t n : {0, 1, 2, 3}) stall(follower(n), true);
  ASSERT_TRUE(await([&] { return cluster.disk(leader).durable_image() != before; }));
  stall(leader, true);
  entry = cluster.append(leader);
  run_for(5ms);
  Index most = 0;
  hold = [&](auto /*from*/, auto /*to*/, const Message& message) {
    most = std::max(most, message.synced().stored().index());
    return false;
  };
  for (const std::size_t n : {0, 1, 2, 3}) stall(follower(n), false);
  EXPECT_FALSE(applies(follower(0)));
  EXPECT_EQ(most, vouched);
  EXPECT_EQ(cluster.status(follower(0)).applied, vouched);
  hold = nullptr;
}

TEST_P(CountingOfFive, SabotageALeaderThatVouchesForWhatItHasOnlySentIsCaught) {
  for (const std::size_t rank : {leader, follower(2), follower(3)}) stall(rank, true);
  const Term term = cluster.status(leader).term;
  entry = cluster.append(leader);
  cluster.tamper = [&](std::size_t from, std::size_t /*to*/, Message& message) {
    if (from == leader && message.has_append() && message.append().entries().empty()) {
      to_wire({term, entry}, message.mutable_synced()->mutable_stored());
    }
    return true;
  };
  EXPECT_TRUE(applies(follower(0), 100ms));
  EXPECT_THAT(cluster.violation(), testing::HasSubstr("is on 2 disks"));
  is_sabotaged = true;
}

INSTANTIATE_TEST_SUITE_P(Seed, CountingOfThree, testing::Range(1, 9));
INSTANTIATE_TEST_SUITE_P(Seed, CountingOfFive, testing::Range(1, 9));

}  // namespace
}  // namespace comove::log
