#include "market/number_ranges.hpp"

#include <algorithm>
#include <iterator>

#include "base/error.hpp"

namespace comove {

void append(std::vector<NumberRange>& ranges, NumberRange range) {
  invariant(ranges.empty() || ranges.back().last < range.first, "no number is stored twice");
  if (!ranges.empty() && ranges.back().last + 1 == range.first) {
    ranges.back().last = range.last;
  } else {
    ranges.push_back(range);
  }
}

std::vector<NumberRange> without(std::span<const NumberRange> ranges,
                                 std::span<const NumberRange> others) {
  std::vector<NumberRange> rest;
  auto other = others.begin();
  for (auto [first, last] : ranges) {
    for (; other != others.end() && other->first <= last; ++other) {
      if (other->first > first) rest.push_back({first, other->first - 1});
      first = std::max(first, other->last + 1);
      if (other->last > last) break;
    }
    if (first <= last) rest.push_back({first, last});
  }
  return rest;
}

std::vector<NumberRange> joined(std::span<const NumberRange> ranges,
                                std::span<const NumberRange> others) {
  std::vector<NumberRange> sorted;
  std::ranges::merge(without(ranges, others), others, std::back_inserter(sorted), {},
                     &NumberRange::first, &NumberRange::first);
  std::vector<NumberRange> all;
  for (const NumberRange& range : sorted) append(all, range);
  return all;
}

wire::NumberRanges to_wire(std::span<const NumberRange> ranges, std::uint64_t from) {
  wire::NumberRanges columns;
  for (const auto& [first, last] : ranges) {
    columns.add_skipped(first - from);
    columns.add_length(last - first + 1);
    from = last + 1;
  }
  return columns;
}

std::vector<NumberRange> from_wire(const wire::NumberRanges& ranges, std::uint64_t from) {
  std::vector<NumberRange> plain(ranges.skipped_size());
  for (int i = 0; i < ranges.skipped_size(); ++i) {
    plain[i].first = from + ranges.skipped(i);
    from = plain[i].first + ranges.length(i);
    plain[i].last = from - 1;
  }
  return plain;
}

}  // namespace comove
