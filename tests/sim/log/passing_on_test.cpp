// While a leader's entries queue, two followers pass them on to the other two.
#include <gmock/gmock.h>

#include "sim/log/log_cluster.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

bool is_passed_on(std::size_t from, const wire::LogMessage& message) {
  return message.append().has_leader() && message.append().leader() != from;
}

class PassingOn : public testing::TestWithParam<std::uint64_t> {
 protected:
  void start(std::size_t queued_bytes, std::size_t busy_bytes_per_s = Config{}.busy_bytes_per_s) {
    cluster.emplace(
        GetParam(), 5,
        Config{.trial = 1h, .queued_bytes = queued_bytes, .busy_bytes_per_s = busy_bytes_per_s});
    cluster->audit_share = 0.05;
    cluster->load_period = 2ms;
    leader = cluster->settle();
    cluster->world().run_for(500ms);
    cluster->tamper = [this](std::size_t from, std::size_t to, wire::LogMessage& message) {
      if (from == leader) sent += message.append().entries_size();
      rejections += message.appended().rejected() ? 1 : 0;
      return !tamper || tamper(from, to, message);
    };
  }
  void TearDown() override { EXPECT_EQ(cluster ? cluster->violation() : "", ""); }

  /// How often the leader sends each entry of the next second.
  double copies() {
    const std::size_t before = cluster->committed();
    sent = 0;
    cluster->world().run_for(1s);
    return sent / static_cast<double>(cluster->committed() - before);
  }

  std::optional<LogCluster> cluster;
  std::function<bool(std::size_t, std::size_t, wire::LogMessage&)> tamper;
  std::size_t leader = 0;
  int sent = 0;
  int rejections = 0;
};

TEST_P(PassingOn, IsNotDoneWhileNothingQueues) {
  start(Config{}.queued_bytes);
  EXPECT_NEAR(copies(), 4, 0.1);
  EXPECT_EQ(cluster->passed_on, 0);
}

TEST_P(PassingOn, HalvesWhatTheLeaderSendsAndNothingIsRejected) {
  start(0);
  EXPECT_NEAR(copies(), 2, 0.1);
  EXPECT_EQ(rejections, 0);
  EXPECT_TRUE(cluster->converges(100ms));
}

TEST_P(PassingOn, GoesOnWithoutAQueueWhileMuchIsTaken) {
  start(1 << 30, 20'000);
  cluster->world().run_for(1s);
  EXPECT_NEAR(copies(), 2, 0.1);
  cluster->load_period = 20ms;
  cluster->world().run_for(2500ms);
  EXPECT_NEAR(copies(), 4, 0.2);
  EXPECT_EQ(rejections, 0);
}

TEST_P(PassingOn, ComesAndGoesWithTheQueueAndNothingIsRejected) {
  start(1);
  cluster->network().conditions.min_delay = 2ms;
  cluster->network().conditions.max_delay = 3ms;
  EXPECT_THAT(copies(), testing::AllOf(testing::Gt(2.05), testing::Lt(3.95)));
  EXPECT_EQ(rejections, 0);
}

TEST_P(PassingOn, RestsAfterALossWhichTheLeaderSoonMakesGood) {
  start(0);
  tamper = [](std::size_t from, std::size_t, wire::LogMessage& message) {
    if (is_passed_on(from, message)) message.Clear();
    return true;
  };
  cluster->world().run_for(10ms);
  EXPECT_TRUE(cluster->converges(100ms));
  tamper = nullptr;
  EXPECT_NEAR(copies(), 4, 0.1);
  cluster->world().run_for(Config{}.carriers_rest);
  EXPECT_NEAR(copies(), 2, 0.1);
}

TEST_P(PassingOn, ABusyLeaderRestsOnlyIfNothingComesThrough) {
  start(1 << 30, 20'000);
  cluster->world().run_for(1s);
  const auto lose_for = [&](Duration time) {
    tamper = [](std::size_t from, std::size_t, wire::LogMessage& message) {
      if (is_passed_on(from, message)) message.Clear();
      return true;
    };
    cluster->world().run_for(time);
    tamper = nullptr;
    cluster->world().run_for(100ms);
  };
  lose_for(10ms);
  EXPECT_GT(rejections, 0);
  EXPECT_NEAR(copies(), 2, 0.1);
  lose_for(200ms);
  EXPECT_NEAR(copies(), 4, 0.1);
}

TEST_P(PassingOn, APassengerCarriesWhileTheLinkToItsCarrierIsBackedUp) {
  start(0);
  cluster->load_period.reset();
  cluster->world().run_for(100ms);
  const std::size_t slow = leader == 0 ? 1 : 0;
  int carried_for_slow = 0;
  tamper = [&](std::size_t, std::size_t, wire::LogMessage& message) {
    const wire::LogAppend& append = message.append();
    carried_for_slow += append.has_onward() && append.onward().rank() == slow ? 1 : 0;
    return true;
  };
  sent = 0;
  cluster->machine(slow).pause(40ms);
  constexpr int kEntries = 12;
  for (int entry = 0; entry < kEntries; ++entry) {
    cluster->log(leader).append(std::string(512 << 10, 'q'));
    cluster->world().run_for(3ms);
  }
  cluster->world().run_for(50ms);
  EXPECT_TRUE(cluster->converges(100ms));
  EXPECT_GT(carried_for_slow, 0);
  EXPECT_EQ(sent, 2 * kEntries);
  EXPECT_EQ(rejections, 0);
}

TEST_P(PassingOn, GoesOnCommittingIfAnyTwoFollowersFail) {
  start(0);
  const std::size_t first = 1 + cluster->world().random().below(3);
  cluster->machine((leader + first) % 5).lose_power();
  cluster->machine((leader + first + 1) % 5).lose_power();
  EXPECT_TRUE(cluster->commits(20, 130ms));
  EXPECT_EQ(cluster->leader(), leader);
}

TEST_P(PassingOn, AHandOverWorksThoughItsInvitationOvertakesWhatIsPassedOn) {
  start(0);
  cluster->load_period.reset();
  cluster->world().run_for(100ms);
  tamper = [](std::size_t from, std::size_t, wire::LogMessage& message) {
    return !is_passed_on(from, message);
  };
  cluster->network().conditions = {.min_delay = 1ms, .max_delay = 1ms};
  cluster->append(leader);
  cluster->world().run_for(1ms);
  cluster->log(leader).hand_over();
  cluster->world().run_for(5ms);
  tamper = nullptr;
  EXPECT_TRUE(cluster->world().run_until(
      [&] { return cluster->leader().value_or(leader) != leader; }, 50ms));
}

TEST_P(PassingOn, NewsOfACommitDoesNotWaitForEntriesThatAreWithACarrier) {
  start(0);
  cluster->load_period.reset();
  cluster->world().run_for(100ms);
  cluster->network().conditions = {.min_delay = 2ms, .max_delay = 2ms};
  const Index first = cluster->append(leader);
  tamper = [&](std::size_t from, std::size_t, wire::LogMessage& message) {
    return !is_passed_on(from, message) || message.append().previous().index() < first;
  };
  cluster->world().run_for(1ms);
  const Index second = cluster->append(leader);
  cluster->world().run_for(25ms);
  int waiting = 0;
  for (std::size_t rank = 0; rank < 5; ++rank) {
    EXPECT_GE(cluster->status(rank).applied, first) << rank;
    waiting += cluster->status(rank).applied < second ? 1 : 0;
  }
  EXPECT_EQ(waiting, 2);
}

TEST_P(PassingOn, LeavesOutFollowersOfAnEarlierRelease) {
  start(0);
  tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_answer()) message.mutable_answer()->clear_neighbours();
    return true;
  };
  cluster->world().run_for(200ms);
  EXPECT_NEAR(copies(), 4, 0.1);
}

TEST_P(PassingOn, SabotageACarrierThatChangesAnEntryIsCaught) {
  start(0);
  tamper = [](std::size_t from, std::size_t, wire::LogMessage& message) {
    if (!is_passed_on(from, message)) return true;
    message.mutable_append()->mutable_entries(0)->mutable_payload()->append("!");
    return true;
  };
  cluster->world().run_for(100ms);
  EXPECT_THAT(cluster->violation(), testing::HasSubstr("a different history"));
  cluster.reset();
}

INSTANTIATE_TEST_SUITE_P(Seed, PassingOn, sim::seeds(4), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
