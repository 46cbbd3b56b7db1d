// A whole cluster whose machines run two releases.
#include "catalog/active_format.hpp"
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"
#include "sim/upgrade/operator.hpp"

namespace comove::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

/// A settled cluster of the older release, with list views.
struct Rollout {
  explicit Rollout(std::uint64_t seed) : scenario(seed, {.starts_older = true}), desks(scenario) {
    settle();
    for (const char* view : {"one", "two"}) {
      desks.follow(view);
      EXPECT_TRUE(desks.define(view));
    }
  }

  void settle() { EXPECT_TRUE(scenario.settle(30s)) << scenario.describe(); }

  void install(const std::string& host, std::uint32_t newest) {
    deployment.install(host, {kOld, newest});
    scenario.faults.inject(Fault::kKill, host, 1ms);
  }

  void install_everywhere(std::uint32_t newest) {
    for (const NodeSpec& node : cluster.nodes) install(node.name, newest);
    settle();
  }

  std::string finish() { return ask_to_finish(world, cluster, deployment.leader()); }
  std::uint32_t active() const { return deployment.status(deployment.leader()).active_format(); }

  void expect_every_promise() {
    ASSERT_TRUE(scenario.settle(30s)) << scenario.describe();
    EXPECT_TRUE(world.run_until([&, now = scenario.now()] { return desks.have_reached(now); }, 5s));
    EXPECT_EQ(active_format(desks.catalog()), active());
    desks.finish();
    expect_promises(scenario);
    const LogCopy& log = scenario.history.logs.back();
    EXPECT_THAT(audit_lists(log, desks.seen), IsEmpty()) << scenario.faults.diary();
    EXPECT_TRUE(std::ranges::is_sorted(log.records, {}, &wire::Record::format));
  }

  Scenario scenario;
  ListDesks desks;
  World& world = scenario.world;
  Deployment& deployment = scenario.deployment;
  const Cluster& cluster = deployment.cluster();
};

class MixedFormats : public Seeded {};

TEST_P(MixedFormats, BreakNoPromiseAmidFaults) {
  Rollout rollout(GetParam());
  World& world = rollout.world;
  Random& random = world.random();
  const std::vector<NodeSpec>& nodes = rollout.cluster.nodes;
  const auto disturb = [&](Duration length, double goes_back, double finishes) {
    for (const Duration end = world.elapsed() + length; world.elapsed() < end;) {
      world.run_for(world.between(0s, 2s));
      if (random.chance(finishes)) rollout.finish();
      world.run_for(world.between(0s, 3ms));
      const std::size_t node = random.below(random.chance(0.5) ? 3 : nodes.size());
      rollout.install(nodes[node].name, random.chance(goes_back) ? kOld : kNew);
      rollout.scenario.faults.inject_any();
    }
  };
  disturb(10s, 0.3, 0);
  world.run_for(5s);
  rollout.install_everywhere(kNew);
  ASSERT_EQ(rollout.active(), kOld);
  disturb(10s, 0.2, 0.7);
  world.run_for(5s);
  rollout.install_everywhere(kNew);
  // The link of an older node that lost power stays open for a while.
  for (int tries = 0; tries < 30 && rollout.active() != kNew; ++tries) {
    rollout.finish();
    world.run_for(1s);
  }
  EXPECT_EQ(rollout.active(), kNew);
  rollout.expect_every_promise();
}

INSTANTIATE_TEST_SUITE_P(Seed, MixedFormats, seeds(8), testing::PrintToStringParamName());

TEST(Upgrade, EveryMachineCanGoBackUntilItIsFinished) {
  Rollout rollout(1);
  rollout.install_everywhere(kNew);
  EXPECT_TRUE(rollout.desks.define("one"));
  rollout.install_everywhere(kOld);
  rollout.expect_every_promise();
  EXPECT_EQ(rollout.scenario.history.logs.back().records.back().format(), kOld);
}

TEST(Upgrade, TheLeaderNamesTheCallersThatHaveGoneBack) {
  Rollout rollout(2);
  EXPECT_THAT(rollout.finish(), StartsWith("the leader cannot speak format 9"));
  rollout.install_everywhere(kNew);
  const std::string peer = rollout.deployment.leader() == "gateway-1" ? "gateway-2" : "gateway-1";
  for (const char* host : {"correlator-1", peer.c_str(), "publisher-2"})
    rollout.install(host, kOld);
  rollout.settle();
  EXPECT_THAT(rollout.finish(), StartsWith("correlator-1, " + peer + ", publisher-2 cannot speak"));
  rollout.settle();
  EXPECT_EQ(rollout.active(), kOld);
}

TEST(Upgrade, AnOlderNodeThatReturnsAfterwardsEndsWithTheReason) {
  Rollout rollout(3);
  rollout.install_everywhere(kNew);
  ASSERT_EQ(rollout.finish(), "");
  for (const char* host : {"gateway-2", "correlator-1", "judge-1", "publisher-1"}) {
    rollout.settle();
    rollout.install(host, kOld);
    rollout.world.run_for(1s);
    EXPECT_EQ(rollout.world.machine(host).last_error(), kTooOld) << host;
    rollout.install(host, kNew);
  }
  rollout.expect_every_promise();
}

TEST(Upgrade, AnOlderNodeThatOnlyFollowersHearLosesItsLinks) {
  Rollout rollout(4);
  rollout.install_everywhere(kNew);
  rollout.install("judge-1", kOld);
  rollout.world.network().cut("judge-1", rollout.deployment.leader());
  rollout.world.run_for(3s);
  ASSERT_EQ(rollout.finish(), "");
  rollout.world.run_for(1500ms);
  EXPECT_EQ(rollout.world.machine("judge-1").last_error(), kTooOld);
}

TEST(Upgrade, ANodeThatStatesNoFormatsIsRefusedAndAClientIsNot) {
  Rollout rollout(6);
  rollout.world.machine("caller").boot([](Env&) { return Handle{}; });
  const auto answer_to = [&](const std::string& name, wire::Hello::Purpose purpose) {
    wire::Hello hello = rollout.cluster.hello(name, purpose);
    wire::state_formats({0, 0}, hello);
    std::string answer;
    const Dialer dialer(rollout.world.machine("caller"),
                        rollout.cluster.addresses(RoleKind::kGateway), hello,
                        {.on_open = [&] { answer = "open"; },
                         .on_close = [&](std::string_view reason) { answer = reason; }});
    rollout.world.run_for(100ms);
    return answer;
  };
  const auto is_refused = testing::HasSubstr("runs comove 0.7.0 or earlier");
  EXPECT_THAT(answer_to("correlator-1", wire::Hello::READ), is_refused);
  EXPECT_THAT(answer_to("judge-1", wire::Hello::PROPOSE), is_refused);
  EXPECT_THAT(answer_to("command", wire::Hello::CATALOG), is_refused);
  EXPECT_THAT(answer_to("east-gateway-1", wire::Hello::SITE), is_refused);
  EXPECT_EQ(answer_to("export", wire::Hello::READ), "open");
}

TEST(Upgrade, ANodeThatHasDroppedTheActiveFormatEndsWithTheReason) {
  Rollout rollout(5);
  rollout.deployment.install("judge-1", {kNew, kNew});
  rollout.scenario.faults.inject(Fault::kKill, "judge-1", 1ms);
  rollout.world.run_for(1s);
  EXPECT_THAT(rollout.world.machine("judge-1").last_error(),
              StartsWith("the log is in format 8, but this program needs 9"));
}

/// It takes the new format from its own checkpoint on, as if it went by its program.
TEST(UpgradeSabotage, AGatewayThatChangesFormatAheadOfTheLog) {
  Rollout rollout(6);
  rollout.install_everywhere(kNew);
  rollout.scenario.faults.inject(Fault::kKill, "gateway-2", 1ms);
  wire::LogCheckpoint checkpoint =
      ReplicaFiles(rollout.world, rollout.cluster, "gateway-2").checkpoint;
  Ledger ledger(checkpoint.state());
  wire::Record without_effect;
  without_effect.set_format(kNew);
  without_effect.set_old_claims("");
  ledger.apply(without_effect);
  checkpoint.set_state(ledger.checkpoint());
  log::Folder(rollout.world.machine("gateway-2").sim_disk(), rollout.cluster.log_id())
      .save("checkpoint", checkpoint);
  rollout.settle();
  ASSERT_EQ(rollout.finish(), "");
  rollout.settle();
  EXPECT_THAT(audit_replicas(rollout.world, rollout.cluster),
              ElementsAre(StartsWith("replicas: gateway-2 has another state")));
}

}  // namespace
}  // namespace comove::sim
