#include "sim/world/world.hpp"

#include <algorithm>

namespace comove::sim {

World::~World() {
  for (auto& [host, each] : machines_) each->kill();
  while (!events_.empty()) std::exchange(events_, {}).clear();
}

Machine& World::machine(const std::string& host) {
  auto& slot = machines_[host];
  if (!slot) slot = std::make_unique<Machine>(*this, host);
  return *slot;
}

Duration World::between(Duration low, Duration high) {
  return low + Duration{random_.below((high - low).count() + 1)};
}

void World::after(Duration delay, std::function<void()> action) {
  events_.emplace(elapsed_ + std::max(delay, Duration{0}), std::move(action));
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = elapsed_ + limit;
  while (!done()) {
    if (events_.empty() || events_.begin()->first > end) {
      elapsed_ = end;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    elapsed_ = event.key();
    event.mapped()();
  }
  return true;
}

}  // namespace comove::sim
