#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.hpp"
#include "comove/record.pb.h"
#include "market/number_ranges.hpp"

namespace comove {

/// A set of widths of gaps, each to within a factor of two. See wire::Doubt.
using GapWidths = std::uint64_t;

inline GapWidths width_of(NumberRange gap) { return std::bit_floor(gap.last - gap.first + 1); }

/// The gaps that one twin of a run has left in silence, and that no other has spoken for.
///
/// Such a gap is either a part of the source's numbering or a packet that was lost unawares. Only
/// another twin can tell which, and it may be behind. So the run learns from the gaps that have
/// been checked: a width is trusted once two twins have left the same gap, unless a gap that was
/// no wider has been filled. Any other gap is in doubt until it has been checked itself.
class TwinDoubts {
 public:
  /// Beyond this the oldest two become one.
  static constexpr std::size_t kMaxOpen = 256;

  explicit TwinDoubts(const wire::TwinDoubtsState& state);
  wire::TwinDoubtsState state() const;

  /// A twin has had these numbers stored, which the run had passed and no hole held.
  void note_fill(NumberRange numbers);
  /// Follows note_fill() for the same record.
  void take(const wire::TwinNumbers& numbers, UnixNanos arrived);

  GapWidths trusted() const { return empty_ & as_wide_as_filled() ? 0 : empty_; }
  /// Whether a twin has ever lost a quote unawares.
  bool has_had_loss() const { return filled_ != 0; }

  /// The first doubt in that range that this twin can settle, or null.
  const wire::Doubt* find_for(std::uint64_t twin, NumberRange range) const;
  /// The newest doubt that counts for quotes stamped from `since` until `until`, or null.
  const wire::Doubt* newest(UnixNanos since, UnixNanos until) const;

  std::size_t size() const { return open_.size(); }
  /// There must be one.
  void forget_oldest();

 private:
  GapWidths as_wide_as_filled() const { return filled_ | -filled_; }
  bool counts(const wire::Doubt& doubt) const;
  void settle(std::uint64_t twin, NumberRange range);

  std::deque<wire::Doubt> open_;  ///< In order.
  GapWidths empty_;               ///< Of gaps that two twins have left.
  GapWidths filled_;              ///< Of gaps that one has left and another has filled.
  UnixNanos company_until_;
  bool has_company_;  ///< At the last record, a second twin was there or had lately been.
};

/// Whether a Hole, a LineHole or a Doubt may hold a quote stamped from `since` until `until`.
bool may_hold(const auto& hole, UnixNanos since, UnixNanos until) {
  return to_time(hole.from_ns()) < until && since <= to_time(hole.until_ns());
}

}  // namespace comove
