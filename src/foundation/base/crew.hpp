#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace comove {

class Workers;

/// Threads that share out the tasks of a computation. The caller works too, and waits for the rest,
/// so a computation reads as if it ran on one thread. Its outcome must not depend on the order of
/// its tasks. Several threads may use one crew at once, and a task may use it too.
class Crew {
 public:
  /// Has another thread run a job, sooner or later.
  using Post = std::function<void(std::function<void()>)>;

  /// `hands` counts the caller, so a crew of one starts no thread and does its tasks in order.
  explicit Crew(unsigned hands = 1);
  /// A crew whose threads are another's.
  Crew(unsigned hands, Post post);
  ~Crew();

  /// A crew of one, for callers that have no other.
  static Crew& alone();

  unsigned hands() const { return hands_; }

  /// Calls `task` with each number below `count`, and returns when all those calls have. If any of
  /// them throws, one of the exceptions leaves through here.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& task);

  /// From now on, whichever crew the calling thread asks for help, it gets this one's. So work on
  /// a thread of low priority stays at that priority.
  void enlist_this_thread();

 private:
  struct Job;

  void invite(const std::shared_ptr<Job>& job);

  unsigned hands_;
  Post post_;
  std::unique_ptr<Workers> helpers_;
};

}  // namespace comove
