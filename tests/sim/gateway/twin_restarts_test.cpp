// Twins that start again: what they send of old is checked, and what they skip is named.

#include "sim/gateway/twin_rig.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

class Restarts : public Twinned {
 protected:
  void restart_gateways() {
    for (const NodeSpec& spec : rig.cluster.nodes) rig.world.machine(spec.name).lose_power();
    for (const NodeSpec& spec : rig.cluster.nodes) rig.world.machine(spec.name).reboot();
    run_for(3s);
  }

  /// Two twins store 1,500 quotes, of which the slower fills many in between.
  void store_with_fills() {
    Twin& fast = start("fast", 0);
    Twin& slow = start("slow", 0, 2s);
    fast.lose([](std::int64_t place) { return place % 7 == 3; }, false);
    fast.until = slow.until = 1500;
    run_for(6s);
    fast.leave();
    finish(slow);
  }

  /// Whether any step names the line, if a twin with five quotes to a message goes on at `next`.
  bool is_named_after_going_on_at(std::int64_t next, std::int64_t stopped_at = 1000) {
    const auto number_by_message = [](Twin& twin) {
      twin.tamper = [&twin](auto&, std::uint64_t& number) {
        number = (twin.next / 5 + 1) * 1000 + twin.next % 5;
        return true;
      };
    };
    Twin& first = start("first", 0);
    number_by_message(first);
    first.until = stopped_at;
    run_for(2500ms);
    finish(first);
    Twin& second = start("second", next);
    number_by_message(second);
    run_for(10s);
    return finish(second, {stopped_at, next}).steps.back().missing_lines_size() > 0;
  }
};

TEST_P(Restarts, ALaterLeaderNoticesOnePriceThatDiffers) {
  store_with_fills();
  restart_gateways();
  Twin& other = start("other", 0);
  other.until = 1500;
  other.tamper = [&](Quote& quote, auto&) {
    if (other.next == GetParam()) quote.ask.nanos += 1;
    return true;
  };
  run_for(3s);
  EXPECT_THAT(other.outcome, HasSubstr("twins of this line differ"));
}

TEST_P(Restarts, SoDoesItIfTheTwinSendsOnlyThatQuote) {
  store_with_fills();
  GetParam() % 2 == 0 ? restart_gateways() : rig.world.machine(rig.leader()).kill();
  Twin& other = start("other", GetParam());
  other.until = GetParam() + 1;
  other.tamper = [](Quote& quote, auto&) { return ++quote.ask.nanos != 0; };
  run_for(3s);
  EXPECT_THAT(other.outcome,
              HasSubstr(fmt::format("differ at number {}:", Exchange::number(GetParam()))));
  EXPECT_EQ(other.client.acked(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Places, Restarts, testing::Values(1, 3, 701, 703, 704, 1499));

TEST_F(Restarts, TrueCopiesPassUnderALaterLeader) {
  store_with_fills();
  restart_gateways();
  Twin& other = start("other", 0);
  run_for(3s);
  finish(other);
}

TEST_F(Restarts, ALoneTwinThatGoesOnWithTheNextMessageIsNotNamed) {
  EXPECT_FALSE(is_named_after_going_on_at(1000));
}

using Resuming = Twinned;

TEST_P(Resuming, ATwinWithIrregularNumbersIsNamedUnlessItSaysThatItResumes) {
  Twin& first = start("first", 0);
  first.until = 1001;
  run_for(2500ms);
  finish(first);
  Twin& second = start("second", 1001);
  second.until = 0;
  ASSERT_TRUE(rig.world.run_until([&] { return second.client.is_open(); }, 10s));
  if (GetParam() >= 1) second.client.resume();
  if (GetParam() == 2) second.client.note_gap();
  second.until = 5000;
  run_for(10s);
  EXPECT_EQ(finish(second).steps.back().missing_lines().empty(), GetParam() == 1);
}

INSTANTIATE_TEST_SUITE_P(Calls, Resuming, testing::Range(0, 3));

TEST_F(Restarts, OneThatSkipsAMessageIsNamed) { EXPECT_TRUE(is_named_after_going_on_at(1005)); }

TEST_F(Restarts, OneThatLeavesAMessageUnfinishedIsNamed) {
  EXPECT_TRUE(is_named_after_going_on_at(1000, 998));
}

TEST_F(Restarts, OneThatSkipsAQuoteIsNamed) { EXPECT_TRUE(is_named_after_going_on_at(1001)); }

TEST(TwinBacklogs, ADeclaredLineOfTwinsIsGivenTimeToComeBackToo) {
  Rig rig(1, [](Cluster& cluster) {
    cluster.settings.add_lines("nyse");
    cluster.settings.add_lines("arca");
  });
  const Exchange exchange{rig.world.true_time()};
  const auto start = [&](const std::string& line) {
    rig.world.machine(line).boot([&](Env& env) {
      return std::make_shared<Twin>(rig.world, env, rig.cluster, exchange, "today", line, true);
    });
  };
  for (const char* line : {"nyse", "arca"}) start(line);
  rig.world.run_for(5500ms);
  for (const char* line : {"nyse", "arca"}) rig.world.machine(line).kill();
  rig.world.run_for(12s);
  start("nyse");
  rig.world.run_for(3s);
  start("arca");
  rig.world.run_for(5s);
  for (const char* line : {"nyse", "arca"}) rig.world.machine(line).kill();
  EXPECT_EQ(rig.read_log().late, 0);
}

}  // namespace
}  // namespace comove
