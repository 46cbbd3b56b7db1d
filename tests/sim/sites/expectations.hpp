#pragma once

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "sim/sites/site_world.hpp"

namespace comove::sim {

/// Returns how many quotes of each line counted late.
inline std::map<std::string, std::size_t> expect_promises(SiteWorld& sites) {
  const SiteVerdict verdict = audit(sites.finish());
  EXPECT_THAT(verdict.breaches, testing::IsEmpty());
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

/// Has a line on each log, and runs until they are known well.
inline void start_lines(SiteWorld& sites) {
  for (const char* line : {"home", "east", "west"}) {
    sites.run({.options = {.line = line}, .churns = true});
  }
  sites.world.run_for(8s);
}

}  // namespace comove::sim
