#pragma once

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "sim/cluster/promises.hpp"
#include "sim/cluster/scenario.hpp"

namespace comove::sim {

class Seeded : public testing::TestWithParam<std::uint64_t> {};

/// COMOVE_SEEDS=FIRST-LAST replaces the fixed seeds, and COMOVE_TRACE=1 shows the nodes' logs and
/// the records.
inline auto seeds(std::uint64_t fixed_count) {
  spdlog::set_level(std::getenv("COMOVE_TRACE") != nullptr ? spdlog::level::debug
                                                           : spdlog::level::off);
  const char* range = std::getenv("COMOVE_SEEDS");
  if (range == nullptr) return testing::Range<std::uint64_t>(0, fixed_count);
  char* dash = nullptr;
  const std::uint64_t first = std::strtoull(range, &dash, 10);
  return testing::Range<std::uint64_t>(
      first, (*dash == '-' ? std::strtoull(dash + 1, nullptr, 10) : first) + 1);
}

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
}

/// `lag` is how far behind the clock the lines may keep the results.
inline void expect_recovery_and_promises(Scenario& scenario, Duration lag = {}) {
  ASSERT_TRUE(scenario.settle(30s, lag)) << "no recovery\n" << scenario.describe();
  expect_promises(scenario);
}

}  // namespace comove::sim
