#include "system/timers.hpp"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

namespace comove {

struct Timers::Timer : std::enable_shared_from_this<Timer> {
  Timer() = default;
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() {
    if (queue) queue->erase(place);
  }

  std::shared_ptr<Queue> queue;  ///< Null once it has left that.
  Queue::iterator place;
  Instant soonest;
  std::function<void()> callback;
};

Handle Timers::add(Instant due, Duration leeway, std::function<void()> callback) {
  auto timer = std::make_shared<Timer>();
  timer->place = queue_->emplace(due, timer.get());
  timer->queue = queue_;
  timer->soonest = due - leeway;
  timer->callback = std::move(callback);
  most_leeway_ = std::max(most_leeway_, leeway);
  if (due < alarm_at_) set_alarm();
  return timer;
}

/// Each gets a handler of its own, so that stopping the loop holds back the rest.
void Timers::review() {
  const Instant now = std::chrono::steady_clock::now();
  for (auto next = queue_->begin(); next != queue_->end() && next->first <= now + most_leeway_;) {
    Timer& timer = *(next++)->second;
    if (timer.soonest > now) continue;
    std::exchange(timer.queue, nullptr)->erase(timer.place);
    boost::asio::post(alarm_.get_executor(), [weak = timer.weak_from_this()] {
      if (const auto alive = weak.lock()) std::exchange(alive->callback, nullptr)();
    });
  }
  if (!queue_->empty() && queue_->begin()->first != alarm_at_) set_alarm();
}

void Timers::set_alarm() {
  alarm_at_ = queue_->begin()->first;
  alarm_.expires_at(alarm_at_);
  alarm_.async_wait([this](boost::system::error_code replaced) {
    if (replaced) return;
    alarm_at_ = Instant::max();
    review();
  });
}

}  // namespace comove
