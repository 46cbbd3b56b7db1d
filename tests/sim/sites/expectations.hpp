#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "sim/cluster/replica_audit.hpp"
#include "sim/sites/site_world.hpp"

namespace comove::sim {

/// Returns how many quotes of each line counted late.
inline std::map<std::string, std::size_t> expect_promises(SiteWorld& sites) {
  const SiteVerdict verdict = audit(sites.finish());
  EXPECT_THAT(verdict.breaches, testing::IsEmpty());
  for (const std::string& site : SiteWorld::kLogs) {
    EXPECT_THAT(audit_replicas(sites.world, sites.cluster.at_site(site)), testing::IsEmpty());
  }
  return verdict.late;
}

inline void expect_same_as_file(SiteWorld& sites) {
  EXPECT_THAT(expect_promises(sites), testing::IsEmpty());
}

/// From the close of its window to its seal.
inline Duration delay_of(const wire::Step& step) {
  return to_time(step.sealed_at_ns()) - to_version(step.version());
}

inline std::vector<std::string> missing(const wire::Step& step) {
  return {step.missing_lines().begin(), step.missing_lines().end()};
}

inline wire::LineReport report_of(const wire::Step& step, const std::string& line) {
  const auto found = std::ranges::find(step.lines(), line, &wire::LineReport::name);
  return found == step.lines().end() ? wire::LineReport() : *found;
}

/// Each of those versions was sealed within `limit`, and names as missing just those lines.
inline void expect_timely(SiteWorld& sites, Version from, Version to, Duration limit,
                          const std::vector<std::string>& without = {}) {
  const auto steps = sites.steps();
  for (Version version = from; version <= to; version += 1s) {
    ASSERT_TRUE(steps.contains(version)) << count(version);
    EXPECT_LT(delay_of(steps.at(version)) / 1ms, limit / 1ms) << count(version);
    EXPECT_THAT(missing(steps.at(version)), testing::UnorderedElementsAreArray(without))
        << count(version);
  }
}

/// Has a line on each log, and runs until they are known well.
inline void start_lines(SiteWorld& sites) {
  for (const char* line : {"home", "east", "west"}) {
    sites.run({.options = {.line = line}, .churns = true});
  }
  sites.world.run_for(8s);
}

}  // namespace comove::sim
