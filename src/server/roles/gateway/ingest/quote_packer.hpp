#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/quote.hpp"

namespace comove {

/// Chooses between the two stored forms of a line's batches. The quick one is nearly always the
/// smaller for live quotes, so the other is tried only now and then, and for as long as it wins.
class QuotePacker {
 public:
  static constexpr std::uint32_t kBatchesPerTrial = 64;
  /// After a win, it is given up once it has lost this many times in a row.
  static constexpr std::uint32_t kPatience = 8;

  /// The work on one batch, for any thread.
  struct Task {
    std::size_t habit = 0;
    bool tries_both = false;
    bool has_compressed = false;

    std::string pack(std::span<const Quote> quotes);
    /// How many quotes take as long in the quick form alone.
    std::size_t cost(std::size_t quotes) const { return tries_both ? 5 * quotes : quotes; }
  };

  Task plan(std::string_view line);
  void learn(const Task& done);

 private:
  struct Habit {
    std::uint32_t tries_left = 0;
    std::uint32_t batches = 0;
  };

  /// Lines that share one by chance are only tried more often, or a little later.
  std::array<Habit, 256> habits_{};
};

}  // namespace comove
