#include "history/turnstile.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace comove::history {

Handle Turnstile::enter(std::int64_t work_left, std::function<void()> start) {
  const auto longer = std::ranges::find_if(
      jobs_, [&](const Job& job) { return job.start && job.work_left > work_left; });
  const auto job = jobs_.insert(longer, {work_left, std::move(start)});
  admit_soon();
  return {&*job, [this, job](void*) {
            jobs_.erase(job);
            admit_soon();
          }};
}

void Turnstile::admit_soon() {
  admission_ = env_.after(0s, [this] {
    auto inside = jobs_ | std::views::take(places_);
    const auto next = std::ranges::find_if(inside, [](const Job& job) { return bool(job.start); });
    if (next == inside.end()) return;
    const std::function<void()> start = std::exchange((*next).start, nullptr);
    admit_soon();
    start();
  });
}

}  // namespace comove::history
