#include "system/sign_of_life.hpp"

#include <boost/asio/steady_timer.hpp>
#include <mutex>

#include "system/steady_now.hpp"

namespace comove {

struct SignOfLife::State : std::enable_shared_from_this<State> {
  State(boost::asio::io_context& loop, std::function<void()> action)
      : io(loop), show(std::move(action)) {}

  /// The timer belongs to its own handler, so that only the loop's thread ever touches it.
  void wait(Duration delay) {
    const auto timer = std::make_shared<boost::asio::steady_timer>(io, delay);
    timer->async_wait([timer, weak = weak_from_this()](auto) {
      if (const auto self = weak.lock()) self->ring();
    });
  }

  void ring() {
    const Instant now = steady_now();
    std::unique_lock lock{mutex};
    is_waiting = now < ends;
    if (!is_waiting) return;
    const bool is_overdue = now >= due;
    const Duration delay = is_overdue ? period : due - now;
    lock.unlock();
    if (is_overdue) show();
    wait(delay);
  }

  boost::asio::io_context& io;
  const std::function<void()> show;
  std::mutex mutex;
  Duration period{};
  Instant due;
  Instant ends;
  bool is_waiting = false;
};

SignOfLife::SignOfLife(boost::asio::io_context& io, std::function<void()> show)
    : state_(std::make_shared<State>(io, std::move(show))) {}

void SignOfLife::renew(Duration period, Duration limit) {
  const Instant now = steady_now();
  const std::scoped_lock lock{state_->mutex};
  state_->period = period;
  state_->due = now + period;
  state_->ends = now + limit;
  if (!std::exchange(state_->is_waiting, true)) state_->wait(period);
}

}  // namespace comove
