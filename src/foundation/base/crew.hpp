#pragma once

#include <atomic>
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

  /// While one of these exists, the crew's threads wait by spinning and not by sleeping. Waking a
  /// thread can take a millisecond on a virtual machine, which a computation of many short stages
  /// would pay at each. They still give way to any other thread that wants their core.
  class Alert {
   public:
    explicit Alert(Crew& crew);
    ~Alert() { --crew_.alerts_; }
    Alert(Alert&&) = delete;

   private:
    Crew& crew_;
  };

 private:
  struct Job;

  void spin_until(std::unique_lock<std::mutex>& lock, const auto& is_time);
  void take(std::unique_lock<std::mutex>& lock);
  void help();
  void do_next_task(Job& job, std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable has_work_;
  /// The jobs that have tasks which nobody has begun, oldest first.
  std::vector<Job*> jobs_;
  /// Whether there are any, for those who spin without the lock.
  std::atomic<bool> has_jobs_ = false;
  std::atomic<int> alerts_ = 0;
  bool stopping_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace comove
