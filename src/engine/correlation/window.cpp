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
  const auto moved = [](const SlicePtr& slice) { return !slice->returns.empty(); };
  return std::ranges::count_if(step_slices_, moved) * 10 < std::ssize(step_slices_) * 9;
}

std::string Window::notice() const {
  if (spacing_ <= wire::step_of(settings()) || !warming_up()) return {};
  return fmt::format(
      "prices arrive at most every {0} s, which cannot fill a window at a step of {1} s; "
      "use a step of {0} s",
      spacing_.count(), settings().step_s());
}

void Window::slide(SlicePtr slice, SlicePtr step_slice) {
  accumulate(*slices_.front(), *step_slices_.front(), -1);
  accumulate(*slice, *step_slice, 1);
  std::shift_left(slices_.begin(), slices_.end(), 1);
  std::shift_left(step_slices_.begin(), step_slices_.end(), 1);
  slices_.back() = std::move(slice);
  step_slices_.back() = std::move(step_slice);
}

void Window::accumulate(const Slice& slice, const Slice& step_slice, int sign) {
  const std::int64_t market = view().market_neutral() ? slice.market : 0;
  market_.sum += sign * market;
  market_.squares += static_cast<__int128_t>(sign * market) * market;
  for (std::size_t v = 0; v < slice.returns.size(); ++v) {
    const std::int64_t x = slice.returns[v];
    moments_[v].sum += sign * x;
    moments_[v].squares += sign * x * x;
    moments_[v].with_market += sign * x * market;  // Below 2^20 * 2^36.
  }
  for (std::size_t v = 0; v < step_slice.returns.size(); ++v) {
    moves_[v] += step_slice.returns[v] != 0 ? sign : 0;
  }
}

}  // namespace comove
