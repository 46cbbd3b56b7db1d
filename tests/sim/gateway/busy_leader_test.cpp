// What a leader's own slowness must not cost its producers.
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

class BusyLeader : public testing::TestWithParam<std::uint64_t> {
 protected:
  void for_gateways(const std::function<void(sim::Machine&)>& act) {
    for (const NodeSpec& spec : rig.cluster.nodes) act(rig.world.machine(spec.name));
  }

  Rig rig{GetParam()};
};

TEST_P(BusyLeader, ATinyLineDoesNotShutOutOneThatIsReadTooSlowlyAfterAnOutage) {
  Producer& tiny = rig.produce("tiny", {.line = "tiny"});
  Producer& main = rig.produce("main", {.line = "main", .linger = 0s});
  tiny.ticker = tiny.env.every(500ms, [&] {
    if (tiny.quoting) tiny.send(rig.world.true_time());
  });
  main.ticker = main.env.every(2ms, [&] {
    if (main.quoting) main.send(rig.world.true_time());
  });
  rig.world.run_for(5s);
  for_gateways([](sim::Machine& machine) { machine.lose_power(); });
  rig.world.run_for(20s);
  for_gateways([](sim::Machine& machine) {
    machine.conditions.slowness = 500us;
    machine.reboot();
  });
  rig.world.run_for(45s);
  ASSERT_GT(main.client.acked(), 6 * 500U);
  ASSERT_GT(main.client.sent() - main.client.acked(), 20 * 500U) << "it has not gained";
  for_gateways([](sim::Machine& machine) { machine.conditions.slowness = {}; });
  rig.world.run_for(5s);

  const Rig::Stored stored = rig.finish({&tiny, &main});
  EXPECT_EQ(stored.late, 0);
  EXPECT_EQ(std::ranges::count_if(stored.steps, &wire::Step::missing_lines_size), 0);
}

TEST_P(BusyLeader, IsSentNoCopiesForItsPausesOrItsSlowCommits) {
  Producer& producer = rig.produce("a", {});
  rig.world.run_for(2s);
  std::size_t copies = 0;
  const std::string leader = rig.leader();
  rig.world.network().inspector = [&](const auto& from, const auto& to, const auto& message) {
    if (from == "a" && to != leader) copies += message.feed().batch().quotes().symbol_size();
    return true;
  };
  for (int round = 0; round < 20; ++round) {
    for_gateways([&](sim::Machine& machine) {
      machine.conditions.sync_delay = round % 4 == 0 ? 30ms : 0ms;
      if (round % 2 == 1) machine.pause(40ms);
    });
    rig.world.run_for(250ms);
  }
  ASSERT_EQ(rig.leader(), leader);
  EXPECT_EQ(copies, 0U);
  rig.world.network().inspector = {};
  rig.finish({&producer});
}

INSTANTIATE_TEST_SUITE_P(Seeds, BusyLeader, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace comove
