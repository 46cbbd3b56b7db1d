// What happens to a cluster over months: views and windows change, symbols come and go, and the log
// loses its tail.

#include <gmock/gmock.h>

#include "sim/cluster/harness.hpp"
#include "wire/result.hpp"

namespace comove::sim {
namespace {

constexpr Version kStart = World::kStart;
constexpr int kViewNames = 12;

wire::Settings with_views(wire::Settings settings, const std::vector<int>& numbers) {
  for (const int number : numbers) {
    wire::View& view = *settings.add_views();
    view.set_name(fmt::format("view-{}", number));
    view.set_threshold_e4(4000 + 200 * number);
    view.set_horizon(1 + number % 3);
    view.set_market_neutral(number % 4 == 1);
  }
  return settings;
}

/// Any window, with up to eight views in any order. Those that screens began with may be absent.
wire::Settings draw_settings(Random& random, wire::Settings settings) {
  settings.set_window(4 + random.below(20));
  settings.set_min_moves(random.below(std::min(settings.window(), 8U) + 1));
  if (random.chance(0.2))
    settings.mutable_views()->DeleteSubrange(static_cast<int>(random.below(2)), 1);
  const double share = random.chance(0.2) ? 0.6 : 0.15;
  std::vector<int> numbers;
  for (int number = 0; number < kViewNames && numbers.size() < 6; ++number) {
    if (random.chance(number == 0 ? 0.5 : share)) numbers.push_back(number);
  }
  settings = with_views(settings, numbers);
  settings.mutable_views()->SwapElements(0, static_cast<int>(random.below(settings.views_size())));
  return settings;
}

RoughLine draw_line(Random& random, Duration delay) {
  RoughLine line{.opens = kStart - delay, .lag = delay, .churns = random.chance(0.6)};
  line.lag += up_to(random, random.chance(0.5) ? 100ms : 1200ms);
  line.jitter = up_to(random, 100ms);
  line.disorder = random.chance(0.5) ? 0ms : up_to(random, 200ms);
  line.history = random.chance(0.3);
  for (auto silences = random.below(3); silences > 0; --silences) {
    const UnixNanos from = line.opens + up_to(random, 25s);
    line.silences.push_back({from, from + up_to(random, 10s)});
  }
  return line;
}

/// Every view of `settings`, whether or not a screen has it, has had a whole result of late.
void expect_results_in_all_views(const History& history, const wire::Settings& settings,
                                 Duration lag) {
  for (const wire::View& view : settings.views()) {
    EXPECT_TRUE(std::ranges::any_of(history.logs.back().results, [&](const wire::Result& result) {
      return result.view() == view.name() && wire::is_whole(result) &&
             to_version(result.version()) > history.ended_at - lag - 2s;
    })) << view.name();
  }
}

/// Gives each view a kind at random, so that a name may also change its kind.
wire::Settings with_any_kinds(Random& random, wire::Settings settings) {
  for (wire::View& view : *settings.mutable_views()) {
    view.set_window(random.chance(0.5) ? 3 + random.below(20) : 0);
    view.set_robust(random.chance(0.5));
    view.set_emerging(view.window() != 0 && random.chance(0.5));
  }
  return settings;
}

/// Each seed leaves some kinds of trouble out, so that those that remain get further.
void run_rough_world(std::uint64_t seed, bool has_all_kinds) {
  Random random{mix(seed)};
  const auto shaped = [&](const wire::Settings& settings) {
    return has_all_kinds ? with_any_kinds(random, settings) : settings;
  };
  Plan plan;
  plan.settings = shaped(plan.settings);
  const Duration delay = random.chance(0.15) ? 15min : 0min;
  for (auto lines = 1 + random.below(3); lines > 0; --lines)
    plan.lines.push_back(draw_line(random, delay));
  // One line may be hopelessly behind the others.
  if (plan.lines.size() > 1 && random.chance(0.2)) plan.lines.back().lag += up_to(random, 12s);
  plan.settings.set_trading_time(random.chance(0.2));
  const double fault_chance = random.chance(0.3) ? 0 : 0.8;
  const double change_chance = random.chance(0.3) ? 0 : 0.4;

  Scenario scenario(seed, plan);
  World& world = scenario.world;
  scenario.add_screen("screen-added", "view-0");
  const Duration longest_gap = random.chance(0.5) ? 1s : 4s;
  while (world.elapsed() < 30s) {
    world.run_for(world.between(0s, longest_gap));
    if (random.chance(fault_chance)) scenario.faults.inject_any();
    if (random.chance(change_chance))
      scenario.propose(shaped(draw_settings(random, plan.settings)));
  }
  const wire::Settings last =
      with_views(plan.settings, {0, static_cast<int>(1 + random.below(kViewNames - 1))});
  for (int tries = 0; tries < 3; ++tries) {
    world.run_for(4s);
    scenario.propose(last);
  }
  // A delayed feed follows its slowest line, while a timely one waits for 1.5 s at most.
  const Duration lag = delay + (delay > 0s ? 14s : 1500ms);
  expect_recovery_and_promises(scenario, lag);
  if (!testing::Test::HasFatalFailure()) expect_results_in_all_views(scenario.history, last, lag);
}

class RoughWorld : public Seeded {};
class EveryKindOfView : public Seeded {};
class LostTail : public Seeded {};

TEST_P(RoughWorld, BreaksNoPromise) { run_rough_world(GetParam(), false); }

TEST_P(EveryKindOfView, BreaksNoPromise) { run_rough_world(GetParam(), true); }

/// One gateway finds damage in its open segment, or all of them are restored from older disks. The
/// correlators, judges and publishers that run on have then seen steps that the log no longer has.
TEST_P(LostTail, PublishesNothingFalseAndRecovers) {
  Random random{mix(GetParam())};
  const bool alone = GetParam() % 2 == 0;
  const RoughLine line{
      .opens = kStart, .lag = 20ms, .churns = random.chance(0.5), .history = random.chance(0.5)};
  Scenario scenario(GetParam(), {.gateways = alone ? 1 : 3, .lines = {line, line}});
  World& world = scenario.world;
  const Cluster& cluster = scenario.deployment.cluster();
  world.run_for(10s);
  for (auto losses = alone ? 1 : 1 + random.below(2); losses > 0; --losses) {
    ASSERT_TRUE(scenario.settle(30s, 1s)) << scenario.describe();
    std::map<std::string, DiskImage> backups;
    for (const NodeSpec* gateway : cluster.with_role(RoleKind::kGateway)) {
      backups[gateway->name] = world.machine(gateway->name).sim_disk().durable_image();
    }
    if (random.chance(0.3))
      scenario.propose(with_views(cluster.settings, {static_cast<int>(losses)}));
    // A line that is away makes the steps that are lost differ from those that replace them.
    if (random.chance(0.7))
      scenario.faults.inject(Fault::kKill, "producer-1", world.between(1s, 8s));
    world.run_for(world.between(1s, 8s));

    const auto damage = [&](Machine& gateway) {
      Disk& disk = gateway.sim_disk();
      const DiskImage& backup = backups.at(gateway.host());
      if (!alone) return disk.restore(backup);
      for (const auto& [name, content] : disk.durable_image()) {
        if (!name.ends_with("-open")) continue;
        const std::size_t safe = backup.at(name).find_last_not_of('\0') + 1;
        disk.flip_bit(name, 8 * safe + random.below(8 * (content.find_last_not_of('\0') - safe)));
      }
    };
    ASSERT_TRUE(scenario.lose_tail(damage, world.between(10ms, 3s)));
    // Nodes that restart learn the new log, and then work beside others that remember the old one.
    world.run_for(world.between(0s, 4s));
    const auto role = random.chance(0.5) ? RoleKind::kJudge : RoleKind::kCorrelator;
    for (const NodeSpec* node : cluster.with_role(role)) {
      if (random.chance(0.6)) scenario.faults.inject(Fault::kKill, node->name, 10ms);
    }
  }
  // Results must be back before the lost steps would have left the window anyway. Only a gateway
  // that goes on from its checkpoint has a gap to wait out.
  EXPECT_TRUE(alone || scenario.settle(10s, 1s)) << scenario.describe();
  expect_recovery_and_promises(scenario, 1s);
}

INSTANTIATE_TEST_SUITE_P(Seed, RoughWorld, seeds(60), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, EveryKindOfView, seeds(30), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, LostTail, seeds(20), testing::PrintToStringParamName());

TEST(AView, ComesBackAfterManyOthersAndARestartOfTheJudges) {
  Scenario scenario(1);
  const wire::Settings& usual = scenario.plan.settings;
  scenario.add_screen("screen-added", "view-0");
  for (int number = 0; number < kViewNames; ++number) {
    scenario.world.run_for(2s);
    scenario.propose(with_views(usual, {number}));
  }
  scenario.world.run_for(2s);
  const wire::Settings eight = with_views(usual, {0, 1, 2, 3, 4, 5});
  scenario.propose(eight);
  ASSERT_TRUE(scenario.settle(10s)) << scenario.describe();
  for (const char* judge : {"judge-1", "judge-2"}) scenario.faults.inject(Fault::kKill, judge, 1s);
  scenario.world.run_for(3s);
  EXPECT_THAT(scenario.history.shown["screen-added"].messages,
              testing::Contains(testing::Field(
                  &Sighting::text, testing::ContainsRegex("skipped.*view not in force"))));
  expect_recovery_and_promises(scenario);
  expect_results_in_all_views(scenario.history, eight, 0s);
}

}  // namespace
}  // namespace comove::sim
