#include "base/control_groups.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace comove {

namespace fs = std::filesystem;

std::vector<fs::path> control_groups(const std::string& controller, const fs::path& root) {
  std::vector<fs::path> found;
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH, and version 2 names no controllers.
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    const bool is_named = (',' + controllers + ',').find(',' + controller + ',') != path.npos;
    if (!controllers.empty() && !is_named) continue;
    // A container sees its own group at the top, so the walk starts there.
    found.push_back(root / "sys/fs/cgroup" / (is_named ? controller : ""));
    for (const fs::path& part : fs::path(path).relative_path()) {
      found.push_back(found.back() / part);
    }
  }
  return found;
}

std::optional<std::uint64_t> memory_limit(const fs::path& root) {
  // For no limit, version 2 writes "max", and version 1 a number above this.
  constexpr std::uint64_t kNone = std::uint64_t{1} << 62;
  std::uint64_t tightest = kNone;
  for (const fs::path& group : control_groups("memory", root)) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      std::uint64_t bytes = 0;
      if (std::ifstream(group / file) >> bytes) tightest = std::min(tightest, bytes);
    }
  }
  return tightest == kNone ? std::nullopt : std::optional(tightest);
}

std::uint64_t usable_memory() {
  const std::uint64_t fitted = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  return std::min(fitted, memory_limit().value_or(fitted));
}

}  // namespace comove
