// A run that loses its line gets its last receipt, and is told why.
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

class LastWord : public testing::Test {
 protected:
  Producer& open(const std::string& host, const std::string& line) {
    Producer& producer = rig.produce(host, {.line = line, .history = true});
    producer.quoting = false;
    return producer;
  }

  void fill_the_table(int lines) {
    for (int i = 0; i < lines; ++i) open(fmt::format("filler{}", i), std::to_string(i));
    run_for(1s);
  }

  /// What the leader appends meanwhile is committed together.
  void delay_commits() {
    for (const NodeSpec& spec : rig.cluster.nodes) {
      if (spec.name != rig.leader()) rig.world.machine(spec.name).pause(40ms);
    }
  }

  void run_for(Duration time) { rig.world.run_for(time); }

  Rig rig{1};
};

TEST_F(LastWord, ALineThatIsDisplacedAsItEndsGetsItsReceipt) {
  fill_the_table(wire::kMaxLines - 1);
  Producer& ending = open("ending", "ending");
  run_for(1s);
  delay_commits();
  ending.send(rig.world.true_time() - 1h);
  ending.end();
  run_for(5ms);
  const Producer& next = open("next", "next");
  run_for(3s);
  EXPECT_TRUE(next.client.stored_cursor().has_value());
  EXPECT_EQ(ending.outcome, "ended");
  EXPECT_EQ(ending.client.acked(), 1U);
}

TEST_F(LastWord, ItGetsThatFromALaterLeaderToo) {
  fill_the_table(wire::kMaxLines - 1);
  Producer& ending = open("ending", "ending");
  run_for(1s);
  rig.world.network().inspector = [](auto&, const std::string& to, wire::Message& message) {
    return to != "ending" || !message.feed().has_receipt();
  };
  ending.send(rig.world.true_time() - 1h);
  ending.end();
  run_for(100ms);
  open("next", "next");
  run_for(100ms);
  rig.world.machine(rig.leader()).kill();
  rig.world.network().inspector = {};
  run_for(3s);
  EXPECT_EQ(ending.outcome, "ended");
  EXPECT_EQ(ending.client.acked(), 1U);
}

TEST_F(LastWord, ARunThatIsFencedAsItWaitsGetsItsReceiptAndIsTold) {
  Producer& old = open("old", "a");
  run_for(1s);
  delay_commits();
  old.send(rig.world.true_time() - 1h);
  run_for(15ms);
  rig.world.network().inspector = [](const std::string& from, auto&, wire::Message& message) {
    return from != "old" || !message.feed().has_batch();
  };
  open("new", "a");
  run_for(1s);
  EXPECT_THAT(old.outcome, HasSubstr("fences"));
  EXPECT_EQ(old.client.acked(), 1U);
}

TEST_F(LastWord, SoIsOneThatIsFencedBeforeItsFirstReceipt) {
  delay_commits();
  const Producer& old = open("old", "a");
  run_for(15ms);
  open("new", "a");
  run_for(1s);
  EXPECT_THAT(old.outcome, HasSubstr("fences"));
}

}  // namespace
}  // namespace comove
