#include "system/open_files.hpp"

#include <sys/resource.h>

#include <algorithm>

namespace comove {

std::size_t reserve_sockets(std::size_t wanted) {
  constexpr rlim_t kOtherFiles = 256;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(wanted, limit.rlim_max - std::min(kOtherFiles, limit.rlim_max / 2));
}

}  // namespace comove
