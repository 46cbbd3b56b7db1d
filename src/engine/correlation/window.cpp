#include "correlation/window.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {

bool Window::quiet(Vertex v) const {
  const std::string& bits = step_->quiet();
  return v / 8 < bits.size() && ((bits[v / 8] >> (v % 8)) & 1) != 0;
}

bool Window::warming_up() const {
  const auto is_thin = [](const Window& window) {
    const auto moved = [](const Place& place) { return !place.step_returns->is_zero(); };
    return std::ranges::count_if(window.places_, moved) * 10 < std::ssize(window.places_) * 9;
  };
  return is_thin(*this) || (earlier_ && is_thin(*earlier_));
}

std::string Window::notice() const {
  if (spacing_ <= wire::step_of(settings()) || !warming_up()) return {};
  return fmt::format(
      "prices arrive at most every {0} s, which cannot fill a window at a step of {1} s; "
      "use a step of {0} s",
      spacing_.count(), settings().step_s());
}

}  // namespace comove
