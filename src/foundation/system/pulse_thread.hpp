#pragma once

#include <atomic>
#include <thread>

#include "base/time.hpp"

namespace comove {

/// A thread that only sleeps for a few milliseconds at a time, and adds up how late it wakes. It
/// does no work, so only the machine can make it late: by stopping the process, by keeping it from
/// the cores, or by losing them to its host.
class PulseThread {
 public:
  PulseThread();

  Duration lateness() const { return lateness_; }

 private:
  std::atomic<Duration> lateness_{};
  std::jthread thread_;
};

}  // namespace comove
