#pragma once

#include <sched.h>

#include "runtime/env.hpp"

/// How soon the calling thread, and any that it starts later, gets a core when it wakes.
namespace comove {

/// For a thread that groups or acknowledgements wait for. A short time slice lets it take a core as
/// soon as it wakes, though no larger a share. That needs no privilege, and kernels before Linux
/// 6.12 ignore it.
void ask_to_run_promptly();

/// For one that they do not wait for. It takes no other's core when it wakes, but keeps an ordinary
/// share, since it must go on answering. Its computing belongs in a Background.
void wait_for_turns();

/// The kernel's account of the calling thread, or zeros if it keeps none. It never falls.
Env::ThreadTime own_thread_time();

/// One of several disjoint parts of the cores that this process may use, for threads that are woken
/// together. On a busy machine the kernel does not look for a free core, and would let them queue
/// on one.
class CoreShare {
 public:
  /// With more parts than cores, some have the same.
  CoreShare(unsigned part, unsigned parts);

  /// Confines the calling thread to it.
  void enter() const;
  bool has_calling_thread() const;

 private:
  cpu_set_t cores_{};
};

}  // namespace comove
