#include "system/open_files.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace comove {
namespace {

/// Linux doubles its table of descriptors as it fills. In a process with threads, the call that
/// makes it do so waits for some tens of milliseconds, which is longer than a leader may be silent.
void grow_table(rlim_t size) {
  const int any = ::open("/", O_PATH | O_CLOEXEC);
  if (any < 0) return;
  const int last = ::fcntl(any, F_DUPFD_CLOEXEC, static_cast<int>(size - 1));
  if (last >= 0) ::close(last);
  ::close(any);
}

}  // namespace

std::size_t reserve_sockets(std::size_t wanted) {
  constexpr rlim_t kOtherFiles = 256;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  grow_table(std::min<rlim_t>(wanted + kOtherFiles, limit.rlim_max));
  return std::min<rlim_t>(wanted, limit.rlim_max - std::min(kOtherFiles, limit.rlim_max / 2));
}

}  // namespace comove
