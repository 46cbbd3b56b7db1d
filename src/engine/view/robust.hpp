#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "view/slice.hpp"

/// The caps on returns, in a robust view or one whose steps are long.
namespace comove {

/// The median size of the returns that are not 0, rounded up to a power of two. So rounded, it
/// seldom changes from one version to the next. Of two middle ones it takes the smaller.
std::int32_t median_size(std::span<const std::int32_t> returns);

/// The bound on an instrument's returns, from their median_size(). It is at most `limit`.
std::int32_t robust_cap(std::int32_t median, std::int32_t limit);

/// The market's return in a robust view: the sum of one version's returns, each capped by the
/// median size in that version. It depends on that version alone, so it is computed once.
std::int64_t robust_market(const Slice& slice);

/// Tells which slots' caps no longer suit their returns, without reading those.
class CapWatch {
 public:
  /// Returns are clamped at `limit`. Only a series that passes kReturnLimit has a cap above that.
  CapWatch(bool robust, std::int32_t limit) : robust_(robust), limit_(limit) {}

  /// If not, every cap is kReturnLimit.
  bool is_needed() const { return robust_ || limit_ > kReturnLimit; }

  /// New slots are to be counted.
  void resize(std::size_t slots);

  /// Takes one step of the slots from `first` on, before their caps.
  void slide(std::size_t first, std::span<const std::int32_t> entering,
             std::span<const std::int32_t> leaving);

  /// The slots that are to be counted again, in rising order.
  std::vector<std::uint32_t> outdated(std::span<const std::int32_t> caps) const;

  /// Those that the next step could add to them, if it pushes out these returns. Likewise in order.
  std::vector<std::uint32_t> contested(std::span<const std::int32_t> leaving) const;

  /// Starts afresh from a slot's whole series, and returns its cap.
  std::int32_t count(std::size_t v, std::span<const std::int32_t> series);

 private:
  bool robust_;
  std::int32_t limit_;
  /// By slot: the median_size() when it was last counted.
  std::vector<std::int32_t> medians_;
  /// By how many the returns up to that size outnumber the larger ones, and by how many those over
  /// half of it outnumber the smaller ones. It is the median while they do.
  std::vector<std::int16_t> up_to_;
  std::vector<std::int16_t> over_half_;
  /// How many returns are beyond kReturnLimit.
  std::vector<std::int16_t> large_;
};

}  // namespace comove
