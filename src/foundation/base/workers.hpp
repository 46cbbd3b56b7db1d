#pragma once

#include <semaphore.h>

#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <string_view>
#include <thread>
#include <vector>

#include "base/time.hpp"

namespace comove {

/// Wakes one thread for each post(). Unlike a condition variable it never makes the poster wait for
/// a sleeper, which may be of a lower priority, and unlike std::counting_semaphore it never yields,
/// which beside a busy thread loses a whole time slice.
class Semaphore {
 public:
  Semaphore() { ::sem_init(&count_, 0, 0); }
  ~Semaphore() { ::sem_destroy(&count_); }
  Semaphore(Semaphore&&) = delete;

  void post() { ::sem_post(&count_); }
  /// Spins for up to `spin` before it sleeps.
  void wait(Duration spin = {});

 private:
  sem_t count_{};
};

/// Threads that begin jobs in the order of their posting. Lanes and crews are made of these.
///
/// The thread that rested last is woken first. Jobs that went round all the threads would leave
/// freed memory in each one's allocator.
class Workers {
 public:
  using Job = std::function<void()>;

  /// A thread that runs out of jobs spins for `spin` before it sleeps.
  Workers(std::string_view name, unsigned count, Duration spin = {});
  /// Waits for the jobs that have begun, and drops the rest.
  ~Workers();

  /// Any thread may call it.
  void post(Job job);

  std::span<std::thread> threads() { return threads_; }

 private:
  void work(Semaphore& bell, Duration spin);

  std::mutex mutex_;
  std::deque<Job> jobs_;
  bool stopping_ = false;
  /// One for each thread, and those of the threads that wait for a job.
  std::deque<Semaphore> bells_;
  std::vector<Semaphore*> resting_;
  std::vector<std::thread> threads_;
};

}  // namespace comove
