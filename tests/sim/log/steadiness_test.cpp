// The lead leaves a replica that is slow but alive, and only for a clearly better one.
#include <gmock/gmock.h>

#include "runtime/vitals.hpp"
#include "sim/log/log_cluster.hpp"
#include "sim/world/ailments.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

using sim::Ailment;
using testing::Each;
using testing::IsEmpty;

/// With no short patience, only a hand-over moves the lead from a replica that stalls.
constexpr Duration kEndlessTrial = 1h;

class Steadiness : public testing::TestWithParam<std::uint64_t> {
 protected:
  Steadiness() {
    cluster.audit_share = 0.01;
    cluster.load_period = 20ms;
    cluster.tamper = [this](std::size_t, std::size_t, wire::LogMessage& message) {
      if (message.has_invitation()) phases.push_back(world.true_time().time_since_epoch() % 1s);
      return true;
    };
    leader = cluster.settle();
    world.run_for(world.between(2s, 3s));
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  void afflict(Ailment ailment, std::size_t rank, Duration duration = 1h) {
    sim::afflict(world, ailment, {LogCluster::host(rank)}, duration);
  }

  bool moves_within(Duration limit) {
    const std::size_t before = leader;
    world.run_until([&] { return (leader = cluster.leader().value_or(leader)) != before; }, limit);
    return leader != before;
  }

  std::vector<std::size_t> followers() const {
    std::vector<std::size_t> ranks;
    for (std::size_t i = 1; i < size; ++i) ranks.push_back((leader + i) % size);
    return ranks;
  }

  wire::NodeStatus report(std::size_t rank) {
    wire::NodeStatus status;
    cluster.log(rank).describe(status);
    return status;
  }

  /// Each replica's rank with each symptom that it shows.
  std::vector<std::pair<std::size_t, std::string_view>> symptoms() {
    std::vector<std::pair<std::size_t, std::string_view>> all;
    for (std::size_t rank = 0; rank < size; ++rank) {
      for (const Symptom& each : kSymptoms) {
        if (each.shows_in(report(rank).vitals())) all.emplace_back(rank, each.name);
      }
    }
    return all;
  }

  const std::size_t size = GetParam() % 2 == 0 ? 3 : 5;
  LogCluster cluster{GetParam(), size, Config{.trial = kEndlessTrial}};
  sim::World& world = cluster.world();
  std::size_t leader = 0;
  /// Where in its second each hand-over fell.
  std::vector<Duration> phases;
};

TEST_P(Steadiness, ALeaderThatStallsHandsOverBetweenClosesAndStaysAway) {
  afflict(Ailment::kStalls, leader);
  EXPECT_TRUE(moves_within(2200ms));
  EXPECT_FALSE(moves_within(20s));
  EXPECT_THAT(phases, testing::ElementsAre(testing::AllOf(testing::Ge(300ms), testing::Le(850ms))));
}

TEST_P(Steadiness, ALeaderThatStallsALittleIsNamedButStays) {
  const std::size_t first = leader;
  for (int stall = 0; stall < 120; ++stall) {
    cluster.machine(first).pause(7ms);
    ASSERT_FALSE(moves_within(100ms));
  }
  EXPECT_THAT(symptoms(), testing::ElementsAre(std::pair{first, kStalls.name}));
}

TEST_P(Steadiness, ALeaderThatStallsForATenthOfTheTimeHandsOverOnlyIfThatLasts) {
  int stalls = 0;
  for (bool has_moved = false; !has_moved && stalls < 120; ++stalls) {
    cluster.machine(leader).pause(10ms);
    has_moved = moves_within(100ms);
  }
  EXPECT_THAT(stalls, testing::AllOf(testing::Gt(60), testing::Lt(120)));
}

TEST_P(Steadiness, ALeaderWithASlowDiskHandsOver) {
  afflict(Ailment::kSlowDisk, leader);
  EXPECT_TRUE(moves_within(3s));
  EXPECT_FALSE(moves_within(10s));
}

TEST_P(Steadiness, ALeaderThatLosesPacketsHandsOver) {
  // Losses cost no time here, so that nothing but their count can move the lead.
  cluster.network().conditions.retransmission = 0ms;
  cluster.network().conditions.extra_loss[LogCluster::host(leader)] = 0.05;
  EXPECT_TRUE(moves_within(12s));
  EXPECT_FALSE(moves_within(20s));
}

TEST_P(Steadiness, NeitherItsOwnWorkNorOnePauseMovesALeader) {
  for (int second = 0; second < 20; ++second) {
    cluster.machine(leader).keep_busy(90ms);
    if (second % 4 == 0) cluster.machine(leader).pause(90ms);
    EXPECT_FALSE(moves_within(1s));
  }
  EXPECT_THAT(symptoms(), IsEmpty());
}

TEST_P(Steadiness, NothingMovesAmongReplicasThatAilAlike) {
  for (std::size_t rank = 0; rank < size; ++rank) afflict(Ailment::kStalls, rank);
  EXPECT_FALSE(moves_within(60s));
  EXPECT_EQ(symptoms().size(), size);
}

TEST_P(Steadiness, TheLeadPassesOverThoseThatAilOrAreFarOff) {
  const std::vector<std::size_t> others = followers();
  cluster.network().conditions.extra_delay[LogCluster::host(others[0])] = 35ms;
  afflict(Ailment::kSlowDisk, others[1], 10s);
  for (std::size_t i = 2; i < others.size(); ++i) afflict(Ailment::kStalls, others[i]);
  world.run_for(2s);
  afflict(Ailment::kStalls, leader);
  EXPECT_FALSE(moves_within(9s)) << "one that has just recovered is not yet trusted";
  EXPECT_TRUE(moves_within(12s));
  EXPECT_EQ(leader, others[1]);
}

TEST_P(Steadiness, AnElectionPassesOverTheNextInTurnIfThatAils) {
  const std::size_t next = followers().front();
  afflict(Ailment::kStalls, next);
  world.run_for(3s);
  cluster.load_period.reset();  // The longest log would win, whoever had it.
  world.run_for(100ms);
  cluster.machine(leader).kill();
  EXPECT_TRUE(moves_within(150ms));
  EXPECT_NE(leader, next);
}

TEST_P(Steadiness, TheLeadSettlesIfItIsLeadingThatMakesAMachineStall) {
  int moves = 0;
  for (int turn = 0; turn < 240; ++turn) {
    afflict(Ailment::kStalls, leader, 500ms);
    moves += moves_within(500ms) ? 1 : 0;
  }
  EXPECT_THAT(moves, testing::AllOf(testing::Ge(1), testing::Le(2)));
}

TEST_P(Steadiness, OnlyTheReplicaThatAilsIsNamedAndOnlyForItsCause) {
  const std::size_t patient = followers().front();
  for (const auto& [ailment, symptom] : {std::pair{Ailment::kStalls, kStalls},
                                         {Ailment::kStarves, kStalls},
                                         {Ailment::kSlowDisk, kSlowSyncs},
                                         {Ailment::kFlaps, kFlapping}}) {
    EXPECT_THAT(symptoms(), IsEmpty());
    afflict(ailment, patient, 25s);
    world.run_for(25s);
    EXPECT_THAT(symptoms(), testing::ElementsAre(std::pair{patient, symptom.name}));
    world.run_for(11s);
  }
}

TEST_P(Steadiness, AWrongClockIsPutDownToItsOwnMachineAndMovesNothing) {
  cluster.machine(leader).conditions.clock_error = -2s;
  EXPECT_FALSE(moves_within(3s));
  EXPECT_NEAR(report(leader).clock_offset_s(), -2, 0.002);
  EXPECT_THAT(report(leader).peers(), Each(testing::Property(&wire::PeerReport::clock_offset_s,
                                                             testing::FloatNear(2, 0.002))));
  for (const std::size_t rank : followers()) EXPECT_EQ(report(rank).clock_offset_s(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, Steadiness, sim::seeds(6), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
