#include "roles/gateway/state/price_keeper.hpp"

#include <deque>
#include <exception>
#include <mutex>
#include <utility>

#include "base/error.hpp"

namespace comove {

/// What the loop and the lane share. It never moves.
class PriceKeeper::Desk {
 public:
  explicit Desk(LogStepper stepper) : stepper_(std::move(stepper)) {}

  void use_lane(Env& env) { lane_ = env.make_lane("book"); }

  void queue(std::size_t quotes, std::function<void(LogStepper&)> work) {
    if (!lane_) return work(stepper_);
    {
      const std::scoped_lock lock{queue_mutex_};
      // Even a record without quotes takes memory.
      queued_quotes_ += jobs_.emplace_back(Job{quotes + 1, std::move(work)}).quotes;
    }
    is_settled_ = false;
    review();
  }

  LogStepper& settle() {
    if (is_settled_) return stepper_;
    work_off();
    if (error_) std::rethrow_exception(error_);
    is_settled_ = true;
    return stepper_;
  }

 private:
  struct Job {
    std::size_t quotes = 0;
    std::function<void(LogStepper&)> work;
  };

  /// Decides who is to do the queue, if anyone is yet.
  void review() {
    std::unique_lock lock{queue_mutex_};
    const bool must_settle = error_ || queued_quotes_ > kMaxQueuedQuotes;
    const bool is_worth_waking = queued_quotes_ >= kQuotesWorthWaking;
    lock.unlock();
    if (must_settle) return void(settle());
    if (!is_worth_waking || std::exchange(is_lane_busy_, true)) return;
    lane_->post([this] { work_off(); },
                [this] {
                  is_lane_busy_ = false;
                  review();
                });
  }

  /// On either thread. If the other is at it, this waits until that has emptied the queue.
  void work_off() {
    const std::scoped_lock working{work_mutex_};
    try {
      while (const auto work = next_work()) work(stepper_);
    } catch (const Error&) {
      const std::scoped_lock lock{queue_mutex_};
      error_ = std::current_exception();
    }
  }

  std::function<void(LogStepper&)> next_work() {
    const std::scoped_lock lock{queue_mutex_};
    if (jobs_.empty() || error_) return {};
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    queued_quotes_ -= job.quotes;
    return std::move(job.work);
  }

  /// It belongs to the loop while `is_settled_`, and otherwise to whoever holds `work_mutex_`.
  LogStepper stepper_;
  std::mutex work_mutex_;

  std::mutex queue_mutex_;
  std::deque<Job> jobs_;
  std::size_t queued_quotes_ = 0;
  std::exception_ptr error_;  ///< Set once, under both mutexes.

  // The loop's.
  bool is_settled_ = true;
  bool is_lane_busy_ = false;
  std::unique_ptr<Lane> lane_;
};

PriceKeeper::PriceKeeper(LogStepper stepper) : desk_(std::make_unique<Desk>(std::move(stepper))) {}
PriceKeeper::PriceKeeper(const PriceKeeper& other) : PriceKeeper(other.stepper()) {}
PriceKeeper::PriceKeeper(PriceKeeper&& other) noexcept = default;
PriceKeeper::~PriceKeeper() = default;

PriceKeeper& PriceKeeper::operator=(PriceKeeper other) noexcept {
  std::swap(desk_, other.desk_);
  return *this;
}

void PriceKeeper::use_lane(Env& env) { desk_->use_lane(env); }

void PriceKeeper::queue(std::size_t quotes, std::function<void(LogStepper&)> work) {
  desk_->queue(quotes, std::move(work));
}

LogStepper& PriceKeeper::stepper() const { return desk_->settle(); }

}  // namespace comove
