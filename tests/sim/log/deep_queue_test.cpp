// A leader's entries fill a queue in the network that is deeper than the election timeout.
#include <gmock/gmock.h>

#include "sim/log/log_cluster.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

class DeepQueue : public testing::TestWithParam<std::uint64_t> {
 protected:
  DeepQueue() {
    cluster.audit_share = 0.01;
    cluster.load_period = 20ms;
    cluster.settle();
    cluster.tamper = [this](std::size_t, std::size_t, wire::LogMessage& message) {
      if (message.has_append()) announced = Duration(message.append().patience_ns());
      if (!message.append().entries().empty()) drains_at = world.elapsed() + kDepth;
      return true;
    };
    cluster.network().conditions.distance = [this](const auto&, const auto&) {
      return world.elapsed() < drains_at ? kDepth : 0ms;
    };
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  std::uint64_t term() { return cluster.status(0).term; }

  static constexpr Duration kDepth = 300ms;
  Duration drains_at{};
  Duration announced{};
  bool has_stood = false;
  LogCluster cluster{GetParam(), 5, Config{}};
  sim::World& world = cluster.world();
};

TEST_P(DeepQueue, ALeaderLastsInTheEnd) {
  world.run_for(20s);
  const std::uint64_t before = term();
  EXPECT_TRUE(cluster.commits(200, 10s));
  EXPECT_EQ(term(), before);
}

TEST_P(DeepQueue, OnceItHasGoneALostLeaderIsReplacedAsSoonAsEver) {
  world.run_for(20s);
  cluster.network().conditions.distance = nullptr;
  world.run_for(55s);
  EXPECT_THAT(announced, testing::AllOf(testing::Ge(15ms), testing::Le(30ms)));
  cluster.tamper = [this](std::size_t, std::size_t, wire::LogMessage& message) {
    has_stood |= message.has_vote_request();
    return true;
  };
  cluster.machine(cluster.settle()).lose_power();
  const Duration lost_at = world.elapsed();
  EXPECT_TRUE(world.run_until([this] { return has_stood; }, announced + 10ms));
  EXPECT_TRUE(cluster.commits(1, 200ms - (world.elapsed() - lost_at)));
}

INSTANTIATE_TEST_SUITE_P(Seed, DeepQueue, sim::seeds(4), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
