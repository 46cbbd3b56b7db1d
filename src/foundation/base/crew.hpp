#pragma once

#include <condition_variable>
#include <cstddef>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace comove {

/// Threads that share out the tasks of a computation. The caller works too, and waits for the rest,
/// so a computation reads as if it ran on one thread. Its outcome must not depend on the order of
/// its tasks. Several threads may use one crew at once, and a task may use it too.
class Crew {
 public:
  /// `hands` counts the caller, so a crew of one starts no thread and does its tasks in order.
  explicit Crew(unsigned hands = 1);
  ~Crew();

  /// A crew of one, for callers that have no other.
  static Crew& alone();

  unsigned hands() const { return helpers_.size() + 1; }

  /// Calls `task` with each number below `count`, and returns when all those calls have. If any of
  /// them throws, one of the exceptions leaves through here.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& task);

 private:
  struct Job;

  void help();
  void do_next_task(Job& job, std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable has_work_;
  /// The jobs that have tasks which nobody has begun, oldest first.
  std::vector<Job*> jobs_;
  bool stopping_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace comove
