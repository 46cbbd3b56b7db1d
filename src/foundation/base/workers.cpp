#include "base/workers.hpp"

#include <pthread.h>

#include <string>
#include <utility>

namespace comove {

void Semaphore::wait(Duration spin) {
  using Clock = std::chrono::steady_clock;
  for (const auto until = Clock::now() + spin; Clock::now() < until;) {
    if (::sem_trywait(&count_) == 0) return;
  }
  while (::sem_wait(&count_) != 0) {
  }
}

Workers::Workers(std::string_view name, unsigned count, Duration spin) {
  constexpr std::size_t kMaxThreadName = 15;
  const std::string label(name.substr(0, kMaxThreadName));
  while (threads_.size() < count) {
    std::thread& thread =
        threads_.emplace_back(&Workers::work, this, std::ref(bells_.emplace_back()), spin);
    ::pthread_setname_np(thread.native_handle(), label.c_str());
  }
}

Workers::~Workers() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  for (Semaphore& bell : bells_) bell.post();
  for (std::thread& thread : threads_) thread.join();
}

void Workers::post(Job job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (resting_.empty()) return;
  Semaphore& bell = *resting_.back();
  resting_.pop_back();
  lock.unlock();
  bell.post();
}

void Workers::work(Semaphore& bell, Duration spin) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (stopping_) return;
    if (jobs_.empty()) {
      resting_.push_back(&bell);
      lock.unlock();
      bell.wait(spin);
      continue;
    }
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace comove
