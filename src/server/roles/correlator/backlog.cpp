#include "roles/correlator/backlog.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>

namespace comove {
namespace {

int roundness(const WindowPtr& window) {
  return std::countr_zero<std::uint64_t>(count(window->version()) / window->settings().step_s());
}

}  // namespace

void Backlog::push(WindowPtr window) {
  if (window->step().in_turn()) {
    history_.push_back(window);
    if (std::ssize(history_) > wire::kMaxInTurnAhead) history_.pop_front();
  } else {
    history_.clear();
  }
  windows_.push_back(std::move(window));
  if (windows_.size() > kMaxWindows) windows_.pop_front();
}

WindowPtr Backlog::take() {
  auto next = windows_.begin();
  if (windows_.size() > kMaxInTurn && !windows_.back()->step().in_turn()) {
    next = std::ranges::max_element(windows_, {}, roundness);
  }
  WindowPtr window = std::move(*next);
  windows_.erase(windows_.begin(), next + 1);
  return window;
}

bool Backlog::rewind(Version from) {
  const auto first = std::ranges::lower_bound(history_, from, {}, &Window::version);
  if (history_.end() - first <= std::ssize(windows_)) return false;
  windows_.assign(first, history_.end());
  return true;
}

}  // namespace comove
