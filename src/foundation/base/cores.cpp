#include "base/cores.hpp"

#include <sched.h>

#include <algorithm>
#include <climits>
#include <cstdint>
#include <fstream>

#include "base/control_groups.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kNoQuota = UINT_MAX;

/// The quota of one control group. Version 2 writes "max" for none, and version 1 writes -1.
unsigned read_quota(const fs::path& group) {
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(group / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? (quota_us + period_us - 1) / period_us : kNoQuota;
}

}  // namespace

std::optional<unsigned> quota_cores(const fs::path& root) {
  unsigned tightest = kNoQuota;
  for (const fs::path& group : control_groups("cpu", root)) {
    tightest = std::min(tightest, read_quota(group));
  }
  return tightest == kNoQuota ? std::nullopt : std::optional(tightest);
}

unsigned count_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0) return 1;
  return std::min<unsigned>(CPU_COUNT(&cores), quota_cores().value_or(kNoQuota));
}

}  // namespace comove
