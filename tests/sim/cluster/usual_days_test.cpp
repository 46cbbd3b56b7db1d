// What rests on earlier market days is the same whichever node works it out, and whatever befell
// it.
#include "base/symbol_key.hpp"
#include "figures/usual_correlation.hpp"
#include "sim/cluster/harness.hpp"
#include "usual/clock.hpp"
#include "usual/memory.hpp"
#include "wire/members.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

using testing::IsEmpty;

constexpr int kDays = 4;

/// Forty seconds of each earlier day around steps that are remembered, and then the present.
RoughLine days_and_today() {
  const Version run = std::chrono::floor<std::chrono::minutes>(Version{World::kStart}) -
                      std::chrono::seconds{count(Version{World::kStart}) / 60 % 10 * 60} + 200s;
  RoughLine line{.opens = run - kDays * 24h - 20s, .history = true};
  for (int back = kDays; back > 0; --back) {
    const Version next = back > 1 ? run - (back - 1) * 24h - 20s : World::kStart - 5s;
    line.silences.push_back({run - back * 24h + 20s, next});
  }
  return line;
}

/// Compares the log with one clock and one memory that have seen all its steps.
std::vector<std::string> audit(const LogCopy& log) {
  std::vector<std::string> breaches;
  usual::Clock clock;
  usual::Memory memory;
  std::map<std::int64_t, std::pair<wire::Step, usual::PastPtr>> sealed;
  for (const wire::Record& record : log.records) {
    if (!record.has_seal()) continue;
    wire::Step step = record.seal();
    step.clear_usual();
    clock.stamp(step);
    clock.add(step);
    memory.add(step);
    if (step.usual().SerializeAsString() != record.seal().usual().SerializeAsString()) {
      breaches.push_back(fmt::format("step {} has another time of day", step.version()));
    }
    sealed[step.version()] = {step, memory.past()};
  }
  for (const wire::Result& result : log.results) {
    const auto& [step, past] = sealed.at(result.version());
    if (result.usual_days() == 0) continue;
    bool is_right = past && result.usual_days() == past->days();
    for (const wire::Group& group : result.groups()) {
      std::vector<std::uint64_t> keys;
      for (const std::string_view name : wire::members_of(group)) keys.push_back(symbol_key(name));
      std::ranges::sort(keys);
      if (!is_right) break;
      const auto value =
          usual_correlation(past, keys, *find_view(step.settings(), result.view()), 1);
      is_right = value.has_value() == group.has_usual_correlation_e3() &&
                 std::lround(1000 * value.value_or(0)) == group.usual_correlation_e3();
    }
    if (!is_right) breaches.push_back(fmt::format("result {} has another past", result.version()));
  }
  return breaches;
}

/// Ends with every judge started anew, so that the last results rest on what was read back.
void run_with_faults(Scenario& scenario, int faults) {
  for (int i = 0; i < faults; ++i) {
    scenario.world.run_for(scenario.world.between(100ms, 3s));
    scenario.faults.inject_any();
  }
  ASSERT_TRUE(scenario.settle(60s)) << scenario.describe();
  scenario.faults.inject(Fault::kKill, scenario.deployment.leader(), 1s);
  for (const NodeSpec* judge : scenario.deployment.cluster().with_role(RoleKind::kJudge)) {
    scenario.faults.inject(Fault::kKill, judge->name, 1s);
  }
  scenario.world.run_for(45s);
  expect_recovery_and_promises(scenario);
}

class UsualDays : public Seeded {};

TEST_P(UsualDays, OutliveAnyFault) {
  Scenario scenario(GetParam(), {.lines = {days_and_today()}});
  ASSERT_NO_FATAL_FAILURE(run_with_faults(scenario, 6));
  const LogCopy& log = scenario.history.logs.back();
  EXPECT_THAT(audit(log), IsEmpty()) << scenario.faults.diary();
  EXPECT_EQ(log.results.back().usual_days(), kDays) << scenario.faults.diary();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsualDays, seeds(4));

TEST(UsualDaysSabotage, JudgesThatReadOtherReturnsBack) {
  Scenario scenario(1, {.lines = {days_and_today()}});
  ASSERT_TRUE(scenario.settle(60s));
  scenario.world.network().inspector = [](const auto&, const std::string& to,
                                          wire::Message& message) {
    if (!to.starts_with("judge") || !message.archive().has_page()) return true;
    for (wire::Step& step : *message.mutable_archive()->mutable_page()->mutable_steps()) {
      if (to_version(step.version()) > World::kStart - 1h) continue;
      std::ranges::reverse(*step.mutable_returns());
    }
    return true;
  };
  ASSERT_NO_FATAL_FAILURE(run_with_faults(scenario, 0));
  EXPECT_THAT(audit(scenario.history.logs.back()),
              testing::Contains(testing::HasSubstr("another past")));
}

}  // namespace
}  // namespace comove::sim
