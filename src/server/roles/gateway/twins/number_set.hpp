#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "comove/record.pb.h"
#include "market/number_ranges.hpp"

namespace comove {

/// A set of numbers that mostly grows at its end. It is exact from known_from() on, and says
/// nothing of lower numbers. All but its newest ranges are compressed, in blocks.
class NumberSet {
 public:
  static constexpr std::size_t kBlockRanges = 1024;

  explicit NumberSet(std::uint64_t known_from) : tail_from_(known_from) {}
  explicit NumberSet(const wire::NumberSetState& state);
  wire::NumberSetState state() const;

  /// The ranges must be in order, and have no number that is in the set.
  void add(std::span<const NumberRange> ranges);
  /// The set's ranges that overlap this one, in order.
  std::vector<NumberRange> overlapping(NumberRange range) const;
  /// Both its ends are 0 if the set is empty.
  NumberRange first_range() const;

  std::uint64_t known_from() const { return blocks_.empty() ? tail_from_ : blocks_.begin()->first; }
  /// About what it adds to a checkpoint. It is 0 only for an empty set.
  std::size_t bytes() const { return block_bytes_ + 2 * tail_.size(); }
  /// Raises known_from() past the oldest block. The set must not be empty.
  void forget_oldest();

 private:
  /// Compresses the ranges, which begin at `from` or later.
  void add_blocks(std::uint64_t from, std::span<const NumberRange> ranges);

  /// By the number from which each is exact, until the next one or the tail.
  std::map<std::uint64_t, std::string> blocks_;
  std::size_t block_bytes_ = 0;
  std::uint64_t tail_from_;
  std::vector<NumberRange> tail_;
};

}  // namespace comove
