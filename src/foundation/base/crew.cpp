#include "base/crew.hpp"

#include <exception>

namespace comove {

struct Crew::Job {
  const std::function<void(std::size_t)>& task;
  std::size_t count;
  std::size_t begun = 0;
  std::atomic<std::size_t> ended = 0;
  std::exception_ptr failure;
  std::condition_variable is_done;
};

Crew::Crew(unsigned hands) {
  while (this->hands() < hands) helpers_.emplace_back([this] { help(); });
}

Crew::~Crew() {
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
  has_work_.notify_all();
}

Crew& Crew::alone() {
  static Crew crew;
  return crew;
}

Crew::Alert::Alert(Crew& crew) : crew_(crew) {
  const std::scoped_lock lock(crew.mutex_);
  ++crew.alerts_;
  crew.has_work_.notify_all();
}

/// Locks, and under an alert does not sleep for that.
void Crew::take(std::unique_lock<std::mutex>& lock) {
  while (alerts_ > 0) {
    if (lock.try_lock()) return;
    std::this_thread::yield();
  }
  lock.lock();
}

/// Lets go of the lock until it is time, or the alert is over.
void Crew::spin_until(std::unique_lock<std::mutex>& lock, const auto& is_time) {
  lock.unlock();
  while (alerts_ > 0 && !is_time()) std::this_thread::yield();
  take(lock);
}

void Crew::for_each(std::size_t count, const std::function<void(std::size_t)>& task) {
  if (helpers_.empty() || count <= 1) {
    for (std::size_t i = 0; i < count; ++i) task(i);
    return;
  }
  Job job{.task = task, .count = count};
  std::unique_lock lock(mutex_, std::defer_lock);
  take(lock);
  jobs_.push_back(&job);
  has_jobs_ = true;
  has_work_.notify_all();
  while (job.begun < count) do_next_task(job, lock);
  const auto is_done = [&] { return job.ended == count; };
  spin_until(lock, is_done);
  job.is_done.wait(lock, is_done);
  if (job.failure) std::rethrow_exception(job.failure);
}

void Crew::help() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return stopping_ || !jobs_.empty() || alerts_ > 0; });
    if (stopping_) return;
    if (jobs_.empty()) {
      spin_until(lock, [this] { return has_jobs_.load(); });
    } else {
      do_next_task(*jobs_.front(), lock);
    }
  }
}

void Crew::do_next_task(Job& job, std::unique_lock<std::mutex>& lock) {
  const std::size_t index = job.begun++;
  if (job.begun == job.count) {
    std::erase(jobs_, &job);
    has_jobs_ = !jobs_.empty();
  }
  lock.unlock();
  std::exception_ptr failure;
  try {
    job.task(index);
  } catch (...) {
    failure = std::current_exception();
  }
  take(lock);
  if (failure) job.failure = failure;
  if (++job.ended == job.count) job.is_done.notify_one();
}

}  // namespace comove
