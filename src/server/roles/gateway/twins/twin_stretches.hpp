#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "comove/record.pb.h"
#include "market/number_ranges.hpp"

namespace comove {

/// Counts a quote with that number and hash in the stretch's `quotes` and `sum`.
void add_to_sum(wire::Stretch& stretch, std::uint64_t number, std::uint32_t hash);

/// An outline of what a run of twins has stored, against which any leader can check a copy of any
/// age. It shows another source under the same numbers, such as another day's. A twin that sends
/// all of a stretch again is also held to its sum, which shows any one quote that differs.
class TwinStretches {
 public:
  /// Beyond this the two neighbours with the fewest numbers become one.
  static constexpr std::size_t kMaxStretches = 64;

  explicit TwinStretches(const wire::TwinRunState& state)
      : stretches_(state.stretches().begin(), state.stretches().end()) {}
  void save(wire::TwinRunState& state) const;

  /// Notes a record whose quotes lie in `numbers`, when the run had come to `through`.
  void take(const wire::TwinNumbers& record, NumberRange numbers, std::uint64_t through);

  /// In order. Each reaches until the next, and the first also covers all lower numbers.
  std::span<const wire::Stretch> all() const { return stretches_; }
  /// The place of the one that covers the number. There must be one.
  std::size_t find(std::uint64_t number) const;

  /// There must be two.
  void join_shortest();

 private:
  std::vector<wire::Stretch> stretches_;
};

}  // namespace comove
