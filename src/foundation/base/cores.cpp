#include "base/cores.hpp"

#include <sched.h>

#include <algorithm>
#include <climits>
#include <cstdint>
#include <fstream>
#include <string>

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
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH, and version 2 names no controllers.
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    const bool limits_cpu = (',' + controllers + ',').find(",cpu,") != std::string::npos;
    if (!controllers.empty() && !limits_cpu) continue;
    // A container sees its own group at the top, so the walk starts there.
    fs::path group = root / "sys/fs/cgroup" / (limits_cpu ? "cpu" : "");
    tightest = std::min(tightest, read_quota(group));
    for (const fs::path& part : fs::path(path).relative_path()) {
      tightest = std::min(tightest, read_quota(group /= part));
    }
  }
  return tightest == kNoQuota ? std::nullopt : std::optional(tightest);
}

unsigned count_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0) return 1;
  return std::min<unsigned>(CPU_COUNT(&cores), quota_cores().value_or(kNoQuota));
}

}  // namespace comove
