#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

class FollowerAges : public testing::Test {
 protected:
  void follow() {
    rig.world.machine("follower").boot([this](Env& env) {
      const auto take = [this](const wire::Result& result) {
        const Duration age = rig.world.true_time() - to_version(result.version());
        EXPECT_TRUE(result.late() || age <= 2s);
        told += result.late() ? 'L' : 'f';
      };
      const auto on_stale = [this](const std::string&) { told += '!'; };
      return std::make_shared<LogFollower>(
          env, rig.cluster, "follower",
          LogFollower::Handlers{.on_result = take, .on_stale = on_stale});
    });
  }

  void TearDown() override { rig.world.machine("follower").kill(); }

  Rig rig{7};
  Producer& producer = rig.produce("a", {});
  const Watcher& judge = rig.watch("judge");
  std::string told;
};

TEST_F(FollowerAges, TheLastResultOfAFeedThatHasEndedIsLateAndStale) {
  rig.world.run_for(5s);
  producer.end();
  rig.world.run_for(8s);
  follow();
  rig.world.run_for(5s);
  EXPECT_EQ(told, "L!");
}

TEST_F(FollowerAges, AnOutageIsStaleAndItsBacklogLate) {
  follow();
  rig.world.run_for(5s);
  told.clear();
  rig.world.run_for(5s);
  EXPECT_EQ(std::exchange(told, {}), "fffff");
  rig.world.network().isolate("follower");
  rig.world.run_for(10s);
  EXPECT_EQ(std::exchange(told, {}), "!");
  rig.world.network().heal();
  rig.world.run_for(10s);
  EXPECT_THAT(told, testing::MatchesRegex("L{8,}f{8,}"));
}

}  // namespace
}  // namespace comove
