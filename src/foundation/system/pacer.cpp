#include "system/pacer.hpp"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "system/steady_now.hpp"

namespace comove {

void Pacer::post(boost::asio::io_context& io, std::function<void()> handler) {
  if (!is_gathering_) return boost::asio::post(io, std::move(handler));
  if (calls_.empty()) gathered_since_ = steady_now();
  calls_.push_back({&io, std::move(handler)});
}

void Pacer::review() {
  if (!is_gathering_) return;
  if (calm_() <= 0s) return stop_gathering();
  if (!calls_.empty() && steady_now() >= gathered_since_ + kLongestGathering) pass_on();
}

void Pacer::stop_gathering() {
  is_gathering_ = false;
  pass_on();
}

void Pacer::pass_on() {
  if (calls_.empty()) return;
  boost::asio::io_context& first = *calls_.front().io;
  boost::asio::post(first, [calls = std::exchange(calls_, {})]() mutable {
    for (Call& call : calls) boost::asio::post(*call.io, std::move(call.handler));
  });
}

void Pacer::rest(Instant began) {
  stop_gathering();
  if (!is_pacing()) return;
  static const Duration period = getenv("PACE") ? atoi(getenv("PACE")) * 1us : kPeriod;  // TRIAL
  const Duration left = std::min(began + period - steady_now(), calm_());
  if (left <= 0s) return;
  std::unique_lock lock{mutex_};
  interrupted_.wait_for(lock, left, [this] { return is_interrupted_; });
  static const bool gathers = !getenv("NOGATHER");  // TRIAL
  is_gathering_ = !std::exchange(is_interrupted_, false) && gathers;
}

void Pacer::interrupt() {
  {
    const std::scoped_lock lock{mutex_};
    is_interrupted_ = true;
  }
  interrupted_.notify_one();
}

}  // namespace comove
