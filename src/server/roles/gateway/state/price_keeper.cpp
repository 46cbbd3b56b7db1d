#include "roles/gateway/state/price_keeper.hpp"

#include <algorithm>
#include <deque>
#include <exception>
#include <mutex>
#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// What is known of a book whatever plain quotes it has yet to take.
struct Outlook {
  explicit Outlook(const PriceTable& book)
      : open{book.first_open(), book.last_open(), book.open_prices(), book.open_windows(),
             book.open_bytes()},
        symbols(&book.symbols()),
        sealed(book.sealed()),
        step(wire::step_of(book.settings())) {}

  void add(const QuoteBatch& quotes) {
    const Version first = first_version(quotes.times().oldest, sealed, step);
    const Version last = first_version(quotes.times().newest, sealed, step);
    open.last = open.first ? std::max(open.last, last) : last;
    open.first = std::min(open.first.value_or(first), first);
    open.prices += quotes.size();
    open.windows += std::min<std::size_t>(quotes.size(), (last - first) / step + 1);
    open.bytes += quotes.size() * PriceTable::kMostOpenBytesPerQuote;
  }

  OpenPrices open;
  const SymbolTable* symbols;
  Version sealed;
  std::chrono::seconds step;
};

}  // namespace

/// What the loop and the lane share. It never moves.
class PriceKeeper::Desk {
 public:
  explicit Desk(LogStepper stepper) : stepper_(std::move(stepper)) {}

  void use_lane(Env& env) { lane_ = env.make_lane("book"); }

  void queue(std::size_t quotes, std::function<void(LogStepper&)> work) {
    if (!lane_) return work(stepper_);
    outlook_.reset();
    push(quotes, std::move(work));
  }

  void queue(const wire::QuotesRecord& record, const QuoteBatch& quotes) {
    const bool is_plain = record.new_symbols().empty() && !record.has_site();
    if (is_plain && quotes.empty()) return;
    if (!lane_) return stepper_.apply(record, quotes.quotes());
    if (is_settled_) outlook_.emplace(stepper_.book());
    if (is_plain && outlook_) {
      outlook_->add(quotes);
    } else {
      outlook_.reset();
    }
    push(quotes.size(),
         [record, quotes](LogStepper& stepper) { stepper.apply(record, quotes.quotes()); });
  }

  LogStepper& settle() {
    if (is_settled_) return stepper_;
    work_off();
    if (error_) std::rethrow_exception(error_);
    is_settled_ = true;
    outlook_.reset();
    return stepper_;
  }

  Outlook outlook() { return outlook_ ? *outlook_ : Outlook(settle().book()); }

 private:
  struct Job {
    std::size_t quotes = 0;
    std::function<void(LogStepper&)> work;
  };

  void push(std::size_t quotes, std::function<void(LogStepper&)> work) {
    {
      const std::scoped_lock lock{queue_mutex_};
      // Even a record without quotes takes memory.
      queued_quotes_ += jobs_.emplace_back(Job{quotes + 1, std::move(work)}).quotes;
    }
    is_settled_ = false;
    review();
  }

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
  std::optional<Outlook> outlook_;  ///< While all that was queued since then is plain quotes.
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

void PriceKeeper::queue(const wire::QuotesRecord& record, const QuoteBatch& quotes) {
  desk_->queue(record, quotes);
}

LogStepper& PriceKeeper::stepper() const { return desk_->settle(); }

OpenPrices PriceKeeper::open_at_most() const { return desk_->outlook().open; }

const SymbolTable& PriceKeeper::symbols() const { return *desk_->outlook().symbols; }

}  // namespace comove
