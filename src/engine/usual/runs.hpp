#pragma once

#include <algorithm>
#include <cstdint>

namespace comove::usual {

inline constexpr std::int64_t kSecondsInADay = 86'400;

constexpr std::int64_t floor_div(std::int64_t a, std::int64_t b) {
  return a / b - (a % b < 0 ? 1 : 0);
}
constexpr std::int64_t modulo(std::int64_t a, std::int64_t b) { return a - b * floor_div(a, b); }

/// The steps that are remembered: ten in a row of every ten minutes, and so all at a step of a
/// minute or more. Of these runs, one in `thinning` is kept.
class Runs {
 public:
  static constexpr std::int64_t kLength = 10;

  constexpr Runs(std::int64_t step_s, std::int64_t thinning)
      : step_s_(step_s),
        period_(std::max(kLength, 600 / step_s) * thinning),
        // Away from the round minutes, at which markets open and figures are published.
        phase_(std::max(kLength, 600 / step_s) / 3) {}

  constexpr bool has(std::int64_t version) const { return turn(version / step_s_) < kLength; }

  /// The first of them after that time.
  constexpr std::int64_t after(std::int64_t time) const {
    const std::int64_t next = floor_div(time, step_s_) + 1;
    return (next + (turn(next) < kLength ? 0 : period_ - turn(next))) * step_s_;
  }

  /// The last of those that follow one of them without a break, or a day later.
  constexpr std::int64_t end_of(std::int64_t version) const {
    if (period_ == kLength) return version + kSecondsInADay;
    return version + (kLength - 1 - turn(version / step_s_)) * step_s_;
  }

 private:
  constexpr std::int64_t turn(std::int64_t step) const { return modulo(step - phase_, period_); }

  std::int64_t step_s_;
  std::int64_t period_;
  std::int64_t phase_;
};

}  // namespace comove::usual
