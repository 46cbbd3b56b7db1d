#include "log/raft/gate.hpp"

#include <gmock/gmock.h>

#include "log/raft/ballot.hpp"

namespace comove::log {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum class Standing { kGated, kFollower, kLeader };

wire::LogAnswer answer(std::uint64_t round, Standing standing, Term term, Index index) {
  wire::LogAnswer result;
  result.set_round(round);
  result.set_term(term);
  result.set_gated(standing == Standing::kGated);
  result.set_leader(standing == Standing::kLeader);
  to_wire({term, index}, result.mutable_stored());
  return result;
}

const Config kThree{.replicas = std::vector<Replica>(3)};
const Config kFive{.replicas = std::vector<Replica>(5)};

TEST(Gate, HasNoFloorWhileMostVotersAreEmpty) {
  const Membership members(kThree);
  Gate gate(members, 0);
  const auto poll = [&](std::uint64_t round, bool is_second_empty) {
    for (const std::size_t peer : {1, 2}) {
      wire::LogAnswer said = answer(round, Standing::kGated, 1, 1);
      said.set_is_refilling(peer == 1 || is_second_empty);
      gate.hear(peer, said, round + 1);
    }
  };
  for (std::uint64_t round = 1; round <= 3; ++round) poll(round, true);
  EXPECT_EQ(gate.floor(), std::nullopt);
  poll(4, false);
  EXPECT_EQ(gate.floor(), kOrigin);
}

TEST(Gate, TakesTheHighestSecondAnswerAndFallsIfItsHolderLosesItsDisk) {
  const Membership members(kThree);
  Gate gate(members, 0);
  EXPECT_FALSE(gate.hear(1, answer(1, Standing::kGated, 4, 10), 2));
  EXPECT_TRUE(gate.hear(2, answer(1, Standing::kGated, 4, 10), 3));
  gate.hear(1, answer(2, Standing::kGated, 4, 11), 4);
  gate.hear(2, answer(3, Standing::kGated, 4, 20), 4);
  EXPECT_EQ(gate.floor(), std::nullopt);
  gate.hear(1, answer(3, Standing::kGated, 4, 12), 4);
  EXPECT_EQ(gate.floor(), (Position{4, 20}));
  gate.forget(2);
  for (std::uint64_t round = 4; round <= 5; ++round) {
    EXPECT_EQ(gate.floor(), (Position{4, 20}));
    gate.hear(1, answer(round, Standing::kGated, 4, 12), round + 1);
    gate.hear(2, answer(round, Standing::kGated, 1, 1), round + 1);
  }
  EXPECT_EQ(gate.floor(), (Position{4, 12}));
  EXPECT_EQ(gate.term(), 4U);
}

TEST(Gate, DoesNotMixAnswersFromBeforeAndAfterAnEntryMoved) {
  const Membership members(kFive);
  Gate gate(members, 0);
  for (std::size_t peer = 1; peer <= 4; ++peer)
    gate.hear(peer, answer(1, Standing::kGated, 4, peer == 4 ? 20 : 10), 2);
  for (std::size_t peer = 1; peer <= 3; ++peer)
    gate.hear(peer, answer(2, Standing::kGated, 4, 10), 3);
  // Peer 1 has since copied entry 20 from peer 4, which has then lost it.
  gate.forget(4);
  gate.hear(4, answer(3, Standing::kGated, 1, 1), 4);
  gate.hear(4, answer(4, Standing::kGated, 1, 1), 5);
  EXPECT_EQ(gate.floor(), std::nullopt);
}

TEST(Gate, ThreeOfFourPeersSufficeOnlyWithTheLeaderOfTheirHighestTerm) {
  const Membership members(kFive);
  Gate gate(members, 0);
  gate.hear(1, answer(1, Standing::kFollower, 5, 30), 2);
  gate.hear(2, answer(1, Standing::kFollower, 4, 10), 2);
  gate.hear(3, answer(1, Standing::kLeader, 4, 10), 2);
  EXPECT_EQ(gate.floor(), std::nullopt);
  gate.hear(1, answer(2, Standing::kLeader, 6, 31), 3);
  EXPECT_EQ(gate.floor(), (Position{6, 31}));
}

TEST(Gate, DoesWithoutOnePeerIfBothHoldersOfItsPledgeVouchInTheirSecondAnswers) {
  const Membership members(kFive);
  Gate gate(members, 0);
  const auto hear_holder = [&](std::size_t peer, std::uint64_t round, std::uint32_t circle) {
    wire::LogAnswer said = answer(round, Standing::kFollower, 4, 10 + peer);
    said.add_vouched_circles(0);
    said.add_vouched_circles(circle);
    gate.hear(peer, said, round + 1);
  };
  for (const std::uint64_t round : {1, 2}) {
    for (const std::size_t peer : {2, 3}) hear_holder(peer, round, 0b01110);
  }
  for (const std::uint64_t round : {2, 3}) {
    gate.hear(4, answer(round, Standing::kGated, 4, 5), round + 1);
  }
  hear_holder(2, 3, 0b01110);
  hear_holder(3, 3, 0);
  hear_holder(3, 4, 0b11010);
  EXPECT_EQ(gate.floor(), std::nullopt);
  hear_holder(3, 5, 0b01110);
  EXPECT_EQ(gate.floor(), (Position{4, 13}));
}

/// Three of four peers have answered in term 4, and none of them leads.
struct LeaderlessGate : testing::Test {
  LeaderlessGate() { hear({1, 2, 3}, 0); }

  /// One round of answers.
  void hear(std::initializer_list<std::size_t> peers, Term fence, bool is_changing = false) {
    ++round;
    for (const std::size_t peer : peers) {
      wire::LogAnswer said = answer(round, Standing::kFollower, 4, 10 + peer);
      said.set_fence(fence);
      said.set_is_changing(is_changing);
      gate.hear(peer, said, round + 1);
    }
  }

  const Membership members{kFive};
  Gate gate{members, 0};
  std::uint64_t round = 0;
};

TEST_F(LeaderlessGate, HasAFloorOnceAMajorityWasFencedAtOneMoment) {
  EXPECT_EQ(gate.wanted_fence(), 5U);
  hear({1}, 5);
  hear({1}, 5);
  hear({2, 3}, 5);
  hear({2, 3}, 5);
  EXPECT_EQ(gate.floor(), std::nullopt);
  gate.forget(1);
  hear({1}, 5);
  EXPECT_EQ(gate.floor(), std::nullopt);
  hear({1, 2, 3}, 5);
  EXPECT_EQ(gate.floor(), (Position{4, 13}));
  EXPECT_EQ(gate.wanted_fence(), 0U);
}

TEST_F(LeaderlessGate, TrustsNoFenceThatLetsTheHighestTermGoOn) {
  for (int times = 0; times < 3; ++times) hear({1, 2, 3}, 4);
  EXPECT_EQ(gate.floor(), std::nullopt);
}

TEST_F(LeaderlessGate, NorOneDuringAChangeOfMembership) {
  for (int times = 0; times < 3; ++times) hear({1, 2, 3}, 5, true);
  EXPECT_EQ(gate.floor(), std::nullopt);
}

TEST_F(LeaderlessGate, TakesOverAFenceThatIsOnNoDisk) {
  hear({1}, 5);
  EXPECT_EQ(gate.term(), 5U);
  EXPECT_EQ(gate.fence(), 5U);
}

TEST(Ballot, CountsOnlyVotesThatWereHeldAtOnce) {
  Ballot ballot(5);
  ballot.add_vote(7, 1, 10);
  EXPECT_THAT(ballot.hear(7, 1, 10), IsEmpty());
  ballot.add_vote(7, 2, 11);
  EXPECT_THAT(ballot.hear(7, 2, 11), IsEmpty());
  ballot.forget(1);
  EXPECT_THAT(ballot.hear(7, 1, 11), IsEmpty());
  ballot.add_vote(7, 3, 12);
  EXPECT_THAT(ballot.hear(7, 3, 12), IsEmpty());
  EXPECT_THAT(ballot.hear(7, 2, 12), ElementsAre(2, 3));
}

}  // namespace
}  // namespace comove::log
