#include "base/niceness.hpp"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

namespace comove {
namespace {

const int kFirstNiceness = ::getpriority(PRIO_PROCESS, 0);
thread_local int given = 0;

}  // namespace

void give_way(int steps) {
  if (steps <= given) return;
  given = steps;
  // On Linux, both are the calling thread's alone.
  const sched_param none{};
  const int failure = steps >= kIdleSteps ? ::sched_setscheduler(0, SCHED_IDLE, &none)
                                          : ::setpriority(PRIO_PROCESS, 0, kFirstNiceness + steps);
  if (failure != 0) spdlog::warn("cannot lower the priority");
}

int steps_given() { return given; }

}  // namespace comove
