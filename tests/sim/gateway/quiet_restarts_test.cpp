// A producer that starts again and finds nothing to send, as for a quiet partition of a topic.

#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QuietRestarts : public testing::Test {
 protected:
  Producer& open(const std::string& host, const std::string& twin = {}) {
    Producer& producer = rig.produce(host, {.line = "quiet", .history = true, .twin = twin});
    producer.quoting = false;
    EXPECT_TRUE(rig.world.run_until([&] { return producer.client.is_open(); }, 10s));
    return producer;
  }

  void go_live_for(Producer& producer, Duration time) {
    producer.client.go_live();
    rig.world.run_for(time);
  }

  const auto& missing() const { return watcher.steps.back().missing_lines(); }

  Rig rig{1};
  Producer& busy = rig.produce("busy", {.line = "busy", .clock_stamped = true});
  Watcher& watcher = rig.watch("watcher");
};

TEST_F(QuietRestarts, TheAgeOfAnEarlierRunsBacklogIsNoLag) {
  Producer& first = open("first");
  first.send(rig.world.true_time() - 30s);
  go_live_for(first, 10s);
  ASSERT_THAT(missing(), IsEmpty());
  for (const auto& [last, next] : {std::pair{"first", "second"}, {"second", "third"}}) {
    rig.world.machine(last).kill();
    go_live_for(open(next), 10s);
    EXPECT_THAT(missing(), IsEmpty());
  }
}

TEST_F(QuietRestarts, ASourceThatWasDelayedIsStillTakenToBe) {
  Producer& first = open("first");
  first.ticker = first.env.every(100ms, [&] { first.send(rig.world.true_time() - 30s); });
  go_live_for(first, 10s);
  rig.world.machine("first").kill();
  go_live_for(open("second"), 10s);
  EXPECT_THAT(missing(), ElementsAre("quiet"));
}

TEST_F(QuietRestarts, ATwinSpeaksForItsLineIfItResumes) {
  Producer& first = open("first", "today");
  const Quote quote{rig.world.true_time(), first.client.symbol("A"), {1}, {1}};
  const std::uint64_t number = 7;
  first.client.send_numbered({&quote, 1}, {&number, 1});
  go_live_for(first, 10s);
  rig.world.machine("first").kill();
  Producer& second = open("second", "today");
  go_live_for(second, 10s);
  EXPECT_THAT(missing(), ElementsAre("quiet"));
  second.client.resume();
  rig.world.run_for(10s);
  EXPECT_THAT(missing(), IsEmpty());
}

}  // namespace
}  // namespace comove
