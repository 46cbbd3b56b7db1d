// Gateways whose budget for unsealed prices is so small that a few windows fill it.

#include "roles/gateway/state/budget.hpp"

#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

constexpr Version kStart = World::kStart;

/// One line has minutes of history to send at once, and must not run ahead of another that is slow.
Plan plan_backlog(Random& random) {
  Plan plan{.lines = {{.opens = kStart - 2min, .lag = 20ms, .churns = true, .history = true},
                      {.opens = kStart - 2min,
                       .lag = up_to(random, 1s),
                       .disorder = up_to(random, 300ms),
                       .history = true}}};
  if (random.chance(0.5)) {
    const LossyTwins twins{.lag = up_to(random, 5s), .catches_up = kStart + up_to(random, 20s)};
    plan.lines.push_back({.opens = kStart - twins.lag, .lag = 50ms, .lossy_twins = twins});
  }
  plan.settings.add_lines("line-0");
  plan.settings.add_lines("line-1");
  return plan;
}

struct Spending {
  /// The most that was open after any record, and the most before any batch that added to it.
  std::size_t peak = 0;
  std::size_t before_a_batch = 0;
};

Spending audit_spending(const LogCopy& log, std::size_t weight) {
  Spending spending;
  Ledger ledger;
  ledger.set_weight(weight);
  for (const wire::Record& record : log.records) {
    const std::size_t before = ledger.is_started() ? ledger.open_bytes() : 0;
    ledger.apply(record);
    spending.peak = std::max(spending.peak, ledger.open_bytes());
    if (record.has_quotes() && ledger.open_bytes() > before) {
      spending.before_a_batch = std::max(spending.before_a_batch, before);
    }
  }
  return spending;
}

class SmallBudgets : public Seeded {};

TEST_P(SmallBudgets, AreKeptAndBreakNoPromise) {
  Random random{mix(GetParam())};
  Plan plan = plan_backlog(random);
  plan.weight = budget::kOpenBytesWhenFull / (2000 + random.below(6000));
  Scenario scenario(GetParam(), plan);
  const Duration longest_gap = random.chance(0.5) ? 1s : 4s;
  while (scenario.world.elapsed() < 20s) {
    scenario.world.run_for(up_to(random, longest_gap));
    scenario.faults.inject_any();
  }
  scenario.world.run_for(5s);
  expect_recovery_and_promises(scenario, 2s);
  if (HasFatalFailure()) return;
  const Spending spending = audit_spending(scenario.history.logs.back(), plan.weight);
  EXPECT_GT(spending.peak, budget::kOpenBytesWhenFull);
  EXPECT_LE(spending.before_a_batch, budget::kOpenBytes);
}

INSTANTIATE_TEST_SUITE_P(Seed, SmallBudgets, seeds(16), testing::PrintToStringParamName());

TEST(BudgetSabotage, GatewaysThatCountTooFewBytes) {
  Random random{1};
  Scenario scenario(1, plan_backlog(random));
  scenario.world.run_for(10s);
  ASSERT_TRUE(scenario.read_back());
  const std::size_t weight = budget::kOpenBytesWhenFull / 2000;
  EXPECT_GT(audit_spending(scenario.history.logs.back(), weight).before_a_batch,
            budget::kOpenBytes);
}

}  // namespace
}  // namespace comove::sim
