#include "sim/world/ailments.hpp"

#include <gmock/gmock.h>

namespace comove::sim {
namespace {

class Ailments : public testing::Test {
 protected:
  Ailments() {
    near.boot([](Env&) { return Handle(); });
    far.boot([](Env&) { return Handle(); });
  }

  /// The share of the next 20 s in which `near` stands still.
  double still_share() {
    int still = 0;
    for (int i = 0; i < 20'000; ++i, world.run_for(1ms)) still += near.is_paused() ? 1 : 0;
    return still / 20'000.0;
  }

  Duration time_job(const std::function<void()>& work) {
    const auto lane = near.make_lane("any");
    const Duration start = world.elapsed();
    bool is_done = false;
    lane->post(work, [&] { is_done = true; });
    EXPECT_TRUE(world.run_until([&] { return is_done; }, 1s));
    return world.elapsed() - start;
  }

  /// The longest that a frame from `near` takes, of one every 10 ms for 20 s.
  Duration slowest_frame() {
    Duration slowest{};
    std::unique_ptr<Link> accepted;
    const Handle listener = far.listen({"far", 1}, [&](std::unique_ptr<Link> link) {
      accepted = std::move(link);
      accepted->set_handlers({.on_message = [&](wire::Message& message) {
        slowest = std::max(slowest, world.elapsed() - Duration(message.clock_probe().sent_ns()));
      }});
    });
    const auto link = near.connect({"far", 1});
    for (int i = 0; i < 2000; ++i, world.run_for(10ms)) {
      wire::Message message;
      message.mutable_clock_probe()->set_sent_ns(world.elapsed().count());
      link->send(message);
    }
    return slowest;
  }

  World world{1};
  Machine& near = world.machine("near");
  Machine& far = world.machine("far");
};

TEST_F(Ailments, StopAMachineForTheirShareOfTheTime) {
  afflict(world, Ailment::kStalls, {"near"}, 20s);
  EXPECT_NEAR(still_share(), 0.25, 0.03);
  afflict(world, Ailment::kStarves, {"near"}, 20s);
  EXPECT_NEAR(still_share(), 0.9, 0.01);
  EXPECT_EQ(still_share(), 0);
}

TEST_F(Ailments, SlowOnlyTheJobsThatSync) {
  const auto sync = [&] { near.disk().sync_names(); };
  afflict(world, Ailment::kSlowDisk, {"near"}, 1s);
  EXPECT_GE(time_job(sync), 30ms);
  EXPECT_LT(time_job([] {}), 11ms);
  world.run_for(1s);
  EXPECT_LT(time_job(sync), 11ms);
}

TEST_F(Ailments, HoldUpFrames) {
  afflict(world, Ailment::kLoses, {"far"}, 19s);
  EXPECT_GE(slowest_frame(), 200ms);
  afflict(world, Ailment::kFlaps, {"far"}, 19s);
  EXPECT_GE(slowest_frame(), 300ms);
  EXPECT_LT(slowest_frame(), 5ms);
}

}  // namespace
}  // namespace comove::sim
