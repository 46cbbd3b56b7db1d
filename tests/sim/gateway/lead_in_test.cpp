// A judge that starts is given the steps before its windows too.
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

constexpr int kLeadIn = 40;

struct Reader {
  Reader(Env& env, const Cluster& cluster)
      : follower(env, cluster, "judge",
                 {.on_restart = [this] { places = 0; },
                  .on_step = std::bind_front(&Reader::take, this),
                  .judges_age = false,
                  .lead_in = kLeadIn}) {}

  void take(const wire::Step& step, bool more) {
    places += std::ranges::any_of(step.returns(), [](int x) { return x != 0; }) ? 1 : 0;
    is_current = !more;
  }

  int places = 0;
  bool is_current = false;
  LogFollower follower;
};

TEST(LeadIn, ComesWithAStartAlsoAcrossAClosedMarketAndWithoutTheLeader) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    const bool trading_time = seed % 2 == 1;
    Rig rig(seed, [&](Cluster& cluster) { cluster.settings.set_trading_time(trading_time); });
    Producer& producer = rig.produce("a", {});
    rig.world.run_for(100s);
    producer.quoting = !trading_time;
    rig.world.run_for(60s);
    producer.quoting = true;
    rig.world.run_for(40s);
    rig.world.machine(rig.leader()).kill();
    const Reader& reader = rig.start<Reader>("judge", rig.world.machine("judge"), rig.cluster);
    ASSERT_TRUE(rig.world.run_until([&] { return reader.is_current; }, 10s)) << seed;
    EXPECT_GE(reader.places, wire::reach(rig.cluster.settings) + kLeadIn) << seed;
    EXPECT_LT(reader.places, 2 * wire::reach(rig.cluster.settings) + kLeadIn) << seed;
  }
}

}  // namespace
}  // namespace comove
