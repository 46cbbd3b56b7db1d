#pragma once

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "sim/cluster/promises.hpp"
#include "sim/cluster/replica_audit.hpp"
#include "sim/cluster/scenario.hpp"
#include "sim/world/seeds.hpp"

namespace comove::sim {

class Seeded : public testing::TestWithParam<std::uint64_t> {};

/// A line for each seal and each result.
inline void print_log(const LogCopy& log) {
  const auto since_start = [](std::int64_t time_ns) {
    return to_millis(to_time(time_ns) - World::kStart) / 1000;
  };
  for (const wire::Record& record : log.records) {
    if (const wire::Step& step = record.seal(); record.has_seal()) {
      fmt::print("{:8.3f} s: sealed {}{}{}, without [{}]\n", since_start(step.sealed_at_ns()),
                 step.version(), step.in_turn() ? " in turn" : "",
                 step.no_quotes() ? " with no quotes" : "", fmt::join(step.missing_lines(), " "));
    } else if (const wire::Result& result = record.result(); record.has_result()) {
      fmt::print("{:8.3f} s: decided {} in {}\n", since_start(result.decided_at_ns()),
                 result.version(), result.view());
    }
  }
}

inline void expect_promises(Scenario& scenario) {
  ASSERT_TRUE(scenario.read_back()) << "unreadable log\n" << scenario.faults.diary();
  if (std::getenv("COMOVE_TRACE") != nullptr) print_log(scenario.history.logs.back());
  const std::vector<std::string> breaches = find_breaches(scenario.history);
  EXPECT_TRUE(breaches.empty()) << fmt::format("{}\n", fmt::join(breaches, "\n"))
                                << scenario.faults.diary();
  EXPECT_THAT(audit_replicas(scenario.world, scenario.deployment.cluster()), testing::IsEmpty());
}

/// `lag` is how far behind the clock the lines may keep the results.
inline void expect_recovery_and_promises(Scenario& scenario, Duration lag = {}) {
  ASSERT_TRUE(scenario.settle(30s, lag)) << "no recovery\n" << scenario.describe();
  expect_promises(scenario);
}

}  // namespace comove::sim
