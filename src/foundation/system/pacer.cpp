#include "system/pacer.hpp"

#include <algorithm>

#include "system/steady_now.hpp"

namespace comove {

void Pacer::rest(Instant began) {
  if (!is_pacing()) return;
  static const Duration period = getenv("PACE") ? atoi(getenv("PACE")) * 1us : kPeriod;  // TRIAL
  const Duration left = std::min(began + period - steady_now(), calm_());
  if (left <= 0s) return;
  std::unique_lock lock{mutex_};
  interrupted_.wait_for(lock, left, [this] { return is_interrupted_; });
  is_interrupted_ = false;
}

void Pacer::interrupt() {
  {
    const std::scoped_lock lock{mutex_};
    is_interrupted_ = true;
  }
  interrupted_.notify_one();
}

}  // namespace comove
