// COMOVE_SEEDS=FIRST-LAST replaces the fixed seeds, and COMOVE_TRACE=1 shows the nodes' logs.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "sim/cluster/promises.hpp"
#include "sim/cluster/scenario.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::StartsWith;

auto seeds(std::uint64_t fixed_count) {
  spdlog::set_level(std::getenv("COMOVE_TRACE") != nullptr ? spdlog::level::debug
                                                           : spdlog::level::off);
  const char* range = std::getenv("COMOVE_SEEDS");
  if (range == nullptr) return testing::Range<std::uint64_t>(0, fixed_count);
  char* dash = nullptr;
  const std::uint64_t first = std::strtoull(range, &dash, 10);
  return testing::Range<std::uint64_t>(
      first, (*dash == '-' ? std::strtoull(dash + 1, nullptr, 10) : first) + 1);
}

std::string describe(Scenario& scenario) {
  std::string text = scenario.faults.diary();
  for (const NodeSpec& spec : scenario.deployment.cluster().nodes) {
    const wire::NodeStatus status = scenario.deployment.status(spec.name);
    text += fmt::format("{}: {} at {}; {} {}\n", spec.name, status.state(), status.version(),
                        status.detail(), scenario.world.machine(spec.name).last_error());
  }
  return text;
}

void expect_recovery_and_promises(Scenario& scenario) {
  ASSERT_TRUE(scenario.settle(30s)) << "no recovery\n" << describe(scenario);
  ASSERT_TRUE(scenario.read_back()) << "unreadable log\n" << scenario.faults.diary();
  EXPECT_THAT(find_breaches(scenario.history), IsEmpty()) << scenario.faults.diary();
}

class Seeded : public testing::TestWithParam<std::uint64_t> {};
class MixedFaults : public Seeded {};
class OneFault : public Seeded {};

TEST_P(MixedFaults, BreakNoPromise) {
  Scenario scenario(GetParam());
  World& world = scenario.world;
  Random& random = world.random();
  if (random.chance(0.5)) make_liar(world, random.chance(0.8) ? "searcher-1" : "relay-1");
  const Duration longest_gap = random.chance(0.5) ? 1s : 4s;
  while (world.elapsed() < 30s) {
    world.run_for(world.between(0s, longest_gap));
    scenario.faults.inject_any();
    if (random.chance(0.05)) scenario.change_threshold(3000 + random.below(4000));
  }
  world.run_for(5s);
  expect_recovery_and_promises(scenario);
}

TEST_P(OneFault, SkipsNoVersionAndDelaysNoneASecond) {
  Scenario scenario(GetParam());
  World& world = scenario.world;
  ASSERT_TRUE(scenario.settle(10s)) << describe(scenario);
  const auto& nodes = scenario.deployment.cluster().nodes;
  const auto fault = static_cast<Fault>(GetParam() % static_cast<int>(Fault::kCount));
  const std::string host = world.random().chance(0.5)
                               ? scenario.deployment.leader()
                               : nodes[world.random().below(nodes.size())].name;
  // Half the faults strike while a version is on its way.
  world.run_for(world.between(0s, world.random().chance(0.5) ? 50ms : 1s));
  const Version from = scenario.now();
  scenario.faults.inject(fault, host, world.between(100ms, 5s));
  world.run_for(9s);

  for (const char* screen : {"screen-default", "screen-neutral"}) {
    const Duration worst = worst_latency(scenario.history.shown[screen], from, scenario.now() - 1s);
    RecordProperty(std::string(to_string(fault)) + "_" + screen,
                   static_cast<int>(to_millis(worst)));
    EXPECT_LE(to_millis(worst), 1000) << screen << "\n" << describe(scenario);
  }
  expect_recovery_and_promises(scenario);
}

INSTANTIATE_TEST_SUITE_P(Seed, MixedFaults, seeds(100), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, OneFault, seeds(108), testing::PrintToStringParamName());

TEST(SilentFeed, MakesScreensStaleAndIsAnnouncedAsSkipped) {
  Scenario scenario(1);
  ASSERT_TRUE(scenario.settle(10s));
  for (const auto& [id, run] : scenario.history.runs) {
    scenario.faults.inject(Fault::kPause, fmt::format("producer-{}", id), 1min);
  }
  scenario.world.run_for(1min);
  const auto& messages = scenario.history.shown["screen-default"].messages;
  EXPECT_THAT(messages.back().text, testing::HasSubstr("stale"));
  scenario.world.run_for(1s);
  EXPECT_THAT(messages, Contains(testing::Field(&Sighting::text, testing::HasSubstr("skipped"))));
  expect_recovery_and_promises(scenario);
}

TEST(Simulation, RepeatsFromItsSeed) {
  const auto trace = [] {
    Scenario scenario(7);
    for (int i = 0; i < 20; ++i) {
      scenario.world.run_for(1s);
      scenario.faults.inject_any();
    }
    std::string text = scenario.faults.diary();
    for (const Sighting& sighting : scenario.history.polled) text += sighting.text;
    return text;
  };
  EXPECT_EQ(trace(), trace());
}

/// Breaks each promise on purpose, to show that its checker can fail.
class Sabotage : public testing::Test {
 protected:
  using Edit = std::function<bool(const std::string& to, wire::Message&)>;

  /// `edit` sees every message from now on.
  void intercept(const Edit& edit) {
    scenario.world.network().inspector = [edit](auto&, const std::string& to, auto& message) {
      return edit(to, message);
    };
  }

  /// `edit` sees every result on its way to a host whose name starts with `prefix`.
  void edit_results(const std::string& prefix, const std::function<void(wire::Result&)>& edit) {
    intercept([=](const std::string& to, wire::Message& message) {
      if (to.starts_with(prefix) && message.archive().has_result()) {
        edit(*message.mutable_archive()->mutable_result());
      }
      return true;
    });
  }

  void on_all(RoleKind role, Fault fault, Duration duration) {
    for (const NodeSpec* spec : scenario.deployment.cluster().with_role(role)) {
      scenario.faults.inject(fault, spec->name, duration);
    }
  }

  void expect_breach(const std::string& promise) {
    scenario.world.run_for(8s);
    ASSERT_TRUE(scenario.read_back());
    EXPECT_THAT(find_breaches(scenario.history), Contains(StartsWith(promise)));
  }

  void SetUp() override { scenario.world.run_for(15s); }

  Scenario scenario{3};
};

TEST_F(Sabotage, DisksThatSkipTheSync) {
  for (const NodeSpec* spec : scenario.deployment.cluster().with_role(RoleKind::kGateway)) {
    scenario.world.machine(spec->name).sim_disk().faults.syncs_lie = true;
  }
  scenario.world.run_for(2s);
  on_all(RoleKind::kGateway, Fault::kPowerLoss, 100ms);
  scenario.world.run_for(50ms);
  for (const auto& [id, run] : scenario.history.runs) {
    scenario.faults.inject(Fault::kKill, fmt::format("producer-{}", id), 100ms);
  }
  expect_breach("durable");
}

TEST_F(Sabotage, ACorrelatorWithOtherReturns) {
  intercept([](const std::string& to, wire::Message& message) {
    if (to.starts_with("correlator") && message.archive().has_step()) {
      message.mutable_archive()->mutable_step()->set_returns(0, 0);
    }
    return true;
  });
  expect_breach("replayable");
}

TEST_F(Sabotage, AnUncheckedClique) {
  edit_results("gateway", [](wire::Result& result) {
    if (result.groups_size() > 1)
      result.mutable_groups(0)->add_members(result.groups(1).members(0));
  });
  expect_breach("true");
}

TEST_F(Sabotage, ADroppedSkipNotice) {
  on_all(RoleKind::kJudge, Fault::kKill, 4s);
  scenario.world.run_for(6s);
  for (auto& [name, screen] : scenario.history.shown) {
    std::erase_if(screen.messages, [](const Sighting& sighting) {
      return sighting.text.find("skipped") != std::string::npos;
    });
  }
  expect_breach("ordered");
}

TEST_F(Sabotage, ARecentResultThatPublishersNeverGet) {
  const std::int64_t lost =
      count(std::chrono::ceil<std::chrono::seconds>(scenario.world.true_time())) + 1;
  intercept([&](const std::string& to, wire::Message& message) {
    if (!to.starts_with("publisher") || !message.has_archive()) return true;
    if (message.archive().has_page()) message.mutable_archive()->mutable_page()->clear_results();
    if (message.archive().result().version() == lost) message.mutable_archive()->clear_result();
    return true;
  });
  scenario.world.run_for(4s);
  expect_breach("ordered");
}

TEST_F(Sabotage, PublishersWhoseTimeStandsBack) {
  intercept([](const std::string& to, wire::Message& message) {
    if (to.starts_with("publisher") && message.has_clock_probe()) {
      message.mutable_clock_probe()->set_wall_ns(message.clock_probe().wall_ns() - 5'000'000'000);
    }
    return true;
  });
  expect_breach("timely");
}

TEST_F(Sabotage, OldResultsPassedOffAsNew) {
  edit_results("publisher", [&](wire::Result& result) {
    result.set_decided_at_ns(count(scenario.world.true_time()));
  });
  on_all(RoleKind::kJudge, Fault::kKill, 5s);
  scenario.world.run_for(3s);
  on_all(RoleKind::kPublisher, Fault::kKill, 1ms);
  expect_breach("stale");
}

TEST_F(Sabotage, OnePublisherWithItsOwnGroups) {
  edit_results("publisher-1", [](wire::Result& result) { result.clear_groups(); });
  expect_breach("one-answer");
}

}  // namespace
}  // namespace comove::sim
