#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "comove/record.pb.h"

namespace comove {

/// The numbers from `first` to `last`.
struct NumberRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  bool operator==(const NumberRange&) const = default;
};

/// Adds numbers that follow all of `ranges`.
void append(std::vector<NumberRange>& ranges, NumberRange range);

/// These two take ranges that are in order.
std::vector<NumberRange> without(std::span<const NumberRange> ranges,
                                 std::span<const NumberRange> others);
std::vector<NumberRange> joined(std::span<const NumberRange> ranges,
                                std::span<const NumberRange> others);

/// The ranges must be in order, and none may begin before `from`.
wire::NumberRanges to_wire(std::span<const NumberRange> ranges, std::uint64_t from);
std::vector<NumberRange> from_wire(const wire::NumberRanges& ranges, std::uint64_t from);

}  // namespace comove
