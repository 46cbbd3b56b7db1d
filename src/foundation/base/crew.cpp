#include "base/crew.hpp"

#include <algorithm>
#include <atomic>
#include <exception>
#include <utility>

#include "base/niceness.hpp"
#include "base/workers.hpp"

namespace comove {
namespace {

/// About what waking a thread costs, which a computation of many short stages would pay at each.
constexpr Duration kSpin = 60us;

thread_local Crew* enlisted_in = nullptr;

}  // namespace

struct Crew::Job {
  Job(std::size_t tasks, const std::function<void(std::size_t)>& each) : task(each), count(tasks) {}

  /// Does tasks until all are begun. It takes no lock, so no thread holds up another in between.
  void work() {
    for (std::size_t index = begun++; index < count; index = begun++) {
      try {
        task(index);
      } catch (...) {
        if (!has_failed.exchange(true)) failure = std::current_exception();
      }
      if (++ended == count) is_done.post();
    }
  }

  const std::function<void(std::size_t)>& task;
  std::size_t count;
  int niceness = steps_given();
  std::atomic<std::size_t> begun = 0;
  std::atomic<std::size_t> ended = 0;
  /// Those that no thread has taken up.
  std::atomic<unsigned> invitations = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr failure;
  Semaphore is_done;
};

Crew::Crew(unsigned hands)
    : hands_(std::max(hands, 1U)), helpers_(std::make_unique<Workers>("crew", hands_ - 1, kSpin)) {
  post_ = std::bind_front(&Workers::post, helpers_.get());
}

Crew::Crew(unsigned hands, Post post) : hands_(hands), post_(std::move(post)) {}

Crew::~Crew() = default;

Crew& Crew::alone() {
  static Crew crew;
  return crew;
}

void Crew::for_each(std::size_t count, const std::function<void(std::size_t)>& task) {
  if (hands_ == 1 || count <= 1) {
    for (std::size_t i = 0; i < count; ++i) task(i);
    return;
  }
  if (enlisted_in != nullptr && enlisted_in != this) return enlisted_in->for_each(count, task);
  const auto job = std::make_shared<Job>(count, task);
  for (std::size_t i = 1; i < std::min<std::size_t>(hands_, count); ++i) invite(job);
  job->work();
  job->is_done.wait(kSpin);
  if (job->failure) std::rethrow_exception(std::exchange(job->failure, nullptr));
}

void Crew::enlist_this_thread() { enlisted_in = this; }

/// While tasks are left, an invitation stays open for threads that come to the crew's relief.
void Crew::invite(const std::shared_ptr<Job>& job) {
  ++job->invitations;
  post_([this, job] {
    if (--job->invitations == 0 && job->begun + 1 < job->count) invite(job);
    give_way(job->niceness);
    job->work();
  });
}

}  // namespace comove
