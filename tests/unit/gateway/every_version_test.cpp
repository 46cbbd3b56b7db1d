// Only results end the pacing of history that asks for one at every version.
#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

class Paced : public SealBench {
 protected:
  void send(int first, int last) {
    for (int second = first; second <= last; ++second) quote("file", second * 1s - 1ms);
  }

  void give_result(std::size_t index, const std::string& view = "default") {
    wire::Record record;
    record.mutable_result()->set_view(view);
    record.mutable_result()->set_version(steps.at(index).version());
    apply(record);
  }

  void expect_in_turn(std::size_t versions) {
    for (std::size_t done = 0; done < versions; ++done) {
      ASSERT_GT(steps.size(), done);
      ASSERT_LE(steps.size(), done + wire::kMaxInTurnAhead);
      EXPECT_TRUE(steps[done].in_turn()) << done;
      EXPECT_EQ(count(ledger.turns().next("default")), steps[done].version());
      give_result(done);
    }
  }

  void set_views(const std::vector<std::string>& names) {
    wire::Record record;
    *record.mutable_settings() = wire::default_settings();
    for (const std::string& name : names) {
      (*record.mutable_settings()->add_views() = ledger.settings().views(0)).set_name(name);
    }
    apply(record);
  }

  void send_file() {
    open("file", true, true);
    send(-199, -100);
    end("file");
  }
};

TEST_F(Paced, HistoryWaitsForAsLongAsNoResultComes) {
  send_file();
  run_until(5min);
  change_leader(now);
  run_until(10min);
  EXPECT_EQ(steps.size(), wire::kMaxInTurnAhead);
  expect_in_turn(100);
}

TEST_F(Paced, ALiveLineGoesOnOnceTheLastResultIsIn) {
  send_file();
  open("live");
  quote("live", -1ms);
  beat_at(5ms, "live", 5ms);
  expect_in_turn(99);
  EXPECT_EQ(steps.size(), 100U);
  give_result(99);
  EXPECT_EQ(seals.back(), "0 at 5");
  EXPECT_FALSE(steps.back().in_turn());
}

TEST_F(Paced, ALiveLineGoesOnWithoutResultsThatDoNotCome) {
  send_file();
  play({.line = "live", .every = 100ms, .until = 60s, .alive_until = 60s});
  run_until(Sealer::kOwedPatience - 1s);
  EXPECT_EQ(steps.size(), wire::kMaxInTurnAhead);
  run_until(Sealer::kOwedPatience + 5500ms);
  EXPECT_EQ(ledger.sealed(), kT + Sealer::kOwedPatience + 5s);
  EXPECT_EQ(ledger.turns().most_owed(), 0);
}

TEST_F(Paced, NoResultIsGivenUpWhileItsProducerIsSending) {
  open("file", true, true);
  send(-199, -100);
  play({.line = "live", .every = 100ms, .until = 60s, .alive_until = 60s});
  run_until(59s);
  EXPECT_EQ(steps.size(), wire::kMaxInTurnAhead);
}

TEST_F(Paced, NoResultIsGivenUpWhileItsProducerGoesOnLive) {
  open("file", true, true);
  send(-199, -1);
  for (Duration time = 5ms; time < 60s; time += 1s) beat_at(time, "file", time);
  EXPECT_EQ(steps.size(), wire::kMaxInTurnAhead);
  expect_in_turn(199);
}

TEST_F(Paced, HistoryThatReachesThePresentStaysInTurnUntilItsResultsHaveToo) {
  open("file", true, true);
  send(-100, -1);
  wire::QuotesRecord live = batch("file");
  live.set_live(true);
  store(live);
  beat_at(5ms, "file", 5ms);
  expect_in_turn(101);
  beat_at(1005ms, "file", 1005ms);
  EXPECT_EQ(seals.back(), "1 at 1005");
  EXPECT_FALSE(steps.back().in_turn());
}

TEST_F(Paced, AViewOwesResultsOnlyWhileItIsInForce) {
  send_file();
  set_views({"new"});
  EXPECT_EQ(ledger.turns().next("new"), Version::max());
  expect_in_turn(2 * wire::kMaxInTurnAhead);
  EXPECT_EQ(steps.size(), 2 * wire::kMaxInTurnAhead);
  give_result(wire::kMaxInTurnAhead, "new");
  EXPECT_EQ(steps.size(), 2 * wire::kMaxInTurnAhead + 1);
  set_views({});
  EXPECT_EQ(steps.size(), 3 * wire::kMaxInTurnAhead);
}

}  // namespace
}  // namespace comove
