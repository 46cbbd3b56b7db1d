#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace comove {

/// Pairs of positive prices, whose returns are worked out together in vectors.
struct StepReturns {
  static constexpr std::size_t kMost = 256;

  /// Sets the first `count` returns to what step_return() gives.
  void find(std::size_t count);

  std::array<std::int64_t, kMost> from{};
  std::array<std::int64_t, kMost> to{};
  std::array<std::int32_t, kMost> returns{};
};

}  // namespace comove
