#include "history/turnstile.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace comove::history {

Handle Turnstile::enter(std::function<void()> start) {
  const auto job = jobs_.insert(jobs_.end(), std::move(start));
  admit_soon();
  return {&*job, [this, job](void*) {
            jobs_.erase(job);
            admit_soon();
          }};
}

void Turnstile::admit_soon() {
  admission_ = env_.after(0s, [this] {
    auto inside = jobs_ | std::views::take(places_);
    const auto next = std::ranges::find_if(inside, [](const auto& job) { return bool(job); });
    if (next == inside.end()) return;
    const std::function<void()> start = std::exchange(*next, nullptr);
    admit_soon();
    start();
  });
}

}  // namespace comove::history
