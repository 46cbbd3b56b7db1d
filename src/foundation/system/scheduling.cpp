#include "system/scheduling.hpp"

#include <linux/sched.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

#include "base/time.hpp"

namespace comove {

void wait_for_turns() {
  const sched_param none{};
  if (::sched_setscheduler(0, SCHED_BATCH, &none) != 0) spdlog::warn("cannot lower the priority");
}

void ask_to_run_promptly() {
  struct {
    std::uint32_t size = sizeof *this;
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = SCHED_FLAG_KEEP_POLICY;
    std::int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t slice_ns = Duration{300us}.count();
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  } attributes;
  if (::syscall(SYS_sched_setattr, 0, &attributes, 0) != 0) spdlog::info("cannot set a time slice");
}

Env::ThreadTime own_thread_time() {
  // It is kept open, since callers may come to hold every descriptor.
  thread_local std::ifstream file("/proc/thread-self/schedstat");
  thread_local Env::ThreadTime time;
  std::int64_t running_ns = 0;
  std::int64_t waiting_ns = 0;
  file.clear();
  if (file.seekg(0) >> running_ns >> waiting_ns)
    time = {Duration(running_ns), Duration(waiting_ns)};
  return time;
}

CoreShare::CoreShare(unsigned part, unsigned parts) {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  parts = std::clamp<unsigned>(CPU_COUNT(&allowed), 1, parts);
  for (unsigned core = 0, rank = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed) && rank++ % parts == part % parts) CPU_SET(core, &cores_);
  }
}

void CoreShare::enter() const {
  if (::sched_setaffinity(0, sizeof cores_, &cores_) != 0) spdlog::info("cannot choose cores");
}

bool CoreShare::has_calling_thread() const { return CPU_ISSET(::sched_getcpu(), &cores_); }

}  // namespace comove
