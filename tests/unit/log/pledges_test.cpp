#include "log/raft/pledges.hpp"

#include <gtest/gtest.h>

#include "sim/world/world.hpp"

namespace comove::log {
namespace {

constexpr Voters kCircle{0b00111};

wire::LogPledge pledge_since(Position since, Term term) {
  wire::LogPledge pledge;
  pledge.set_circle(kCircle.to_ulong());
  to_wire(since, pledge.mutable_since());
  pledge.set_term(term);
  return pledge;
}

wire::LogAnswer answer(std::uint64_t round, const wire::LogPledge& held = {}) {
  wire::LogAnswer answer;
  answer.set_round(round);
  *answer.mutable_pledge() = held;
  return answer;
}

/// Those of replica 0, which has just started.
class Pledging : public testing::Test {
 protected:
  Pledging() {
    machine.boot([this](Env& env) {
      auto store = std::make_shared<Store>(env, config, [] {});
      pledges = std::make_unique<Pledges>(*store, 0);
      return store;
    });
  }

  wire::LogPoll poll(bool gated) const {
    wire::LogPoll poll;
    poll.set_gated(gated);
    pledges->fill(poll);
    return poll;
  }

  const Config config{.replicas = {{"a", {"a", 1}}}, .cluster_id = "test"};
  sim::World world{1};
  sim::Machine& machine = world.machine("a");
  std::unique_ptr<Pledges> pledges;
};

TEST_F(Pledging, OnlyAnAnswerToItsWithdrawalFromTheCircleReleasesIt) {
  pledges->make(kCircle);
  pledges->hear(1, answer(4));
  pledges->withdraw(5);
  pledges->hear(1, answer(4));
  pledges->hear(3, answer(5));
  EXPECT_EQ(pledges->company(), kCircle);
  pledges->hear(1, answer(5));
  EXPECT_FALSE(pledges->is_bound());
}

TEST_F(Pledging, ItTrustsAnOutsiderOnceThatHasAnsweredAPollFromAfterTheRelease) {
  pledges->make(kCircle);
  pledges->withdraw(5);
  wire::LogPoll last;
  last.set_round(6);
  pledges->fill(last);
  pledges->hear(1, answer(5));
  pledges->hear(3, answer(6));
  EXPECT_TRUE(pledges->trusts(2));
  EXPECT_FALSE(pledges->trusts(3));
  pledges->hear(3, answer(7));
  EXPECT_TRUE(pledges->trusts(3));
  EXPECT_FALSE(pledges->trusts(4));
}

TEST_F(Pledging, OneHolderOfAnEarlierPledgeBindsItButCannotTellItWhatToRepeat) {
  pledges->hear(1, answer(1, pledge_since({2, 10}, 2)));
  EXPECT_EQ(pledges->company(), kCircle);
  EXPECT_FALSE(poll(true).has_pledge());
  EXPECT_EQ(poll(false).pledge().circle(), 0U);
}

TEST_F(Pledging, ItRepeatsTheLaterOfTheTwoCopies) {
  pledges->hear(1, answer(1, pledge_since({3, 20}, 4)));
  pledges->hear(2, answer(1, pledge_since({2, 10}, 2)));
  EXPECT_EQ(poll(false).pledge().SerializeAsString(), pledge_since({3, 20}, 4).SerializeAsString());
}

TEST_F(Pledging, TheDenialOfAPeerThatMayHaveBeenReplacedDoesNotFreeIt) {
  pledges->hear(1, answer(1));
  pledges->forget_denials();
  pledges->hear(2, answer(1, pledge_since({2, 10}, 2)));
  EXPECT_EQ(pledges->company(), kCircle);
  pledges->hear(1, answer(2));
  EXPECT_FALSE(pledges->is_bound());
}

TEST_F(Pledging, AHolderVouchesOnlyWithThePositionAndTheTerm) {
  wire::LogPoll theirs;
  *theirs.mutable_pledge() = pledge_since({2, 10}, 3);
  pledges->hear(1, theirs);
  const auto vouches = [this](Position stored, Term term) {
    wire::LogAnswer ours;
    to_wire(stored, ours.mutable_stored());
    ours.set_term(term);
    pledges->fill(1, ours, true);
    pledges->speak_for_pledgers(ours);
    EXPECT_EQ(ours.vouched_circles(1), ours.vouches() ? kCircle.to_ulong() : 0);
    return ours.vouches();
  };
  EXPECT_TRUE(vouches({2, 10}, 3));
  EXPECT_FALSE(vouches({2, 9}, 3));
  EXPECT_FALSE(vouches({2, 10}, 2));
}

}  // namespace
}  // namespace comove::log
