#include "base/niceness.hpp"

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
  // On Linux, this is the calling thread's alone.
  if (::setpriority(PRIO_PROCESS, 0, kFirstNiceness + steps) != 0) {
    spdlog::warn("cannot lower the priority");
  }
}

int steps_given() { return given; }

}  // namespace comove
