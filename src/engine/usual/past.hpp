#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "usual/day.hpp"

namespace comove::usual {

/// The one-step returns that are remembered of the market days before one, as one series for each
/// instrument. It never changes, so it may be kept, and read on any thread.
class Past {
 public:
  /// `days` are oldest first, and each has a sample.
  Past(std::int64_t before, std::vector<std::shared_ptr<const Day>> days);

  /// The start of the day whose past it is, as in Usual.day.
  std::int64_t before() const { return before_; }
  /// From 1 to kDays.
  std::uint32_t days() const { return days_.size(); }
  const Day& day(std::size_t index) const { return *days_[index]; }

  /// Oldest first.
  std::span<const Sample> samples() const { return samples_; }

  /// Those that moved, sorted.
  std::vector<std::string_view> symbols() const;

  /// Writes the clamped return at each sample of the instrument with that symbol_key(), in the
  /// unit of returns. It is 0 where it did not move. Returns false if it is not known at all.
  bool read(std::uint64_t key, std::span<float> returns) const;

  /// Adds `weight` times the same.
  bool add(std::uint64_t key, double weight, std::span<double> sums) const;

 private:
  std::int64_t before_;
  std::vector<std::shared_ptr<const Day>> days_;
  std::vector<Sample> samples_;
};
using PastPtr = std::shared_ptr<const Past>;

}  // namespace comove::usual
