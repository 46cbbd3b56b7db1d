// Twins keep their run when they come back, but each asks for and is told what a new run would.

#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

class ReturningTwins : public testing::Test {
 protected:
  /// Quote n is stamped in the nth second of some hour that is past.
  Producer& send(FeedOptions options, std::uint64_t first, std::uint64_t last) {
    options.line = "nyse";
    options.twin = "today";
    Producer& twin = rig.produce(std::to_string(++twins), options);
    twin.quoting = false;
    send(twin, first, last);
    return twin;
  }

  void send(Producer& twin, std::uint64_t first, std::uint64_t last) {
    for (std::uint64_t number = first; number <= last; ++number) {
      const Quote quote{start + number * 1s - 500ms, twin.client.symbol("A"), {1}, {1}};
      twin.client.send_numbered({&quote, 1}, {&number, 1});
    }
    rig.world.run_for(3s);
  }

  FeedClient& carry(const FeedOptions& options, std::uint64_t first, std::uint64_t last) {
    Producer& twin = send(options, first, last);
    twin.end();
    rig.world.run_for(3s);
    EXPECT_EQ(twin.outcome, "ended");
    return twin.client;
  }

  void seal_until(Version version) {
    Producer& other = rig.produce("other", {.line = "other", .history = true});
    other.quoting = false;
    other.send(version - 1ms);
    other.end();
    rig.world.run_for(8s);
  }

  std::ptrdiff_t steps_in_turn() {
    return std::ranges::count_if(rig.read_log().steps, &wire::Step::in_turn);
  }

  Rig rig{1};
  Version start = std::chrono::floor<std::chrono::seconds>(rig.world.true_time()) - 1h;
  int twins = 0;
};

TEST_F(ReturningTwins, GetEveryVersionThatTheyAskFor) {
  carry({}, 1, 5);
  carry({.every_version = true}, 6, 15);
  EXPECT_EQ(steps_in_turn(), 10);
}

TEST_F(ReturningTwins, AreNotPacedForWhatEarlierOnesAskedFor) {
  rig.watch("judge");
  carry({.every_version = true}, 1, 1);
  carry({}, 2, 15);
  EXPECT_EQ(rig.read_log().steps.size(), 15U);
  EXPECT_EQ(steps_in_turn(), 1);
}

TEST_F(ReturningTwins, LeaveWhatEarlierOnesAskedForInForce) {
  carry({.every_version = true}, 1, 40);
  carry({}, 41, 45);
  EXPECT_EQ(std::ssize(rig.read_log().steps), wire::kMaxInTurnAhead);
}

TEST_F(ReturningTwins, DoNotEndWhatOneAskedForThatHasYetToFindANewLeader) {
  Producer& asking = send({.every_version = true}, 1, 5);
  rig.world.machine(rig.leader()).kill();
  rig.world.machine("1").pause(2s);
  Producer& plain = send({.history = true}, 6, 10);
  ASSERT_EQ(plain.client.acked(), 5U);
  send(asking, 6, 12);
  rig.world.run_for(10s);
  send(plain, 11, 15);
  for (Producer* twin : {&asking, &plain}) twin->end();
  rig.world.run_for(3s);
  EXPECT_EQ(steps_in_turn(), 15);
}

TEST_F(ReturningTwins, AreNotPacedForLongForOneThatWasLostWithItsLeader) {
  send({.every_version = true}, 1, 5);
  rig.world.machine(rig.leader()).kill();
  rig.world.machine("1").kill();
  Producer& plain = send({.history = true}, 6, 10);
  rig.world.run_for(4s);
  send(plain, 11, 15);
  plain.end();
  rig.world.run_for(3s);
  EXPECT_LE(steps_in_turn(), 10);
}

TEST_F(ReturningTwins, AreToldOfTheLateQuotesOfTheirOwnTime) {
  EXPECT_EQ(carry({.history = true}, 1, 5).late(), 0U);
  seal_until(start + 15s);
  const Producer& late = send({.history = true}, 6, 12);
  EXPECT_EQ(late.client.late(), 7U);
  EXPECT_THAT(late.client.trouble(), HasSubstr("after their versions were sealed"));
  EXPECT_EQ(carry({.history = true}, 1, 20).late(), 3U);
}

TEST_F(ReturningTwins, AreNotBlamedForAFill) {
  carry({.history = true}, 1, 5);
  carry({.history = true}, 10, 15);
  EXPECT_EQ(carry({.history = true}, 1, 20).late(), 0U);
}

}  // namespace
}  // namespace comove
