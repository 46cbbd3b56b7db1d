#include "system/pacer.hpp"

#include <algorithm>

#include "system/steady_now.hpp"

namespace comove {

void Pacer::wake_soon(std::function<void()> wake) {
  if (!is_gathering_) return wake();
  if (wakes_.empty()) gathered_since_ = steady_now();
  wakes_.push_back(std::move(wake));
}

void Pacer::review() {
  if (!is_gathering_) return;
  if (calm_() <= 0s) return stop_gathering();
  if (!wakes_.empty() && steady_now() >= gathered_since_ + kLongestGathering) wake_all();
}

void Pacer::stop_gathering() {
  is_gathering_ = false;
  wake_all();
}

void Pacer::wake_all() {
  for (const auto& wake : wakes_) wake();
  wakes_.clear();
}

void Pacer::rest(Instant began) {
  stop_gathering();
  if (!is_pacing()) return;
  const Duration left = std::min(began + kPeriod - steady_now(), calm_());
  if (left <= 0s) return;
  std::unique_lock lock{mutex_};
  interrupted_.wait_for(lock, left, [this] { return is_interrupted_; });
  is_gathering_ = !std::exchange(is_interrupted_, false);
}

void Pacer::interrupt() {
  {
    const std::scoped_lock lock{mutex_};
    is_interrupted_ = true;
  }
  interrupted_.notify_one();
}

}  // namespace comove
