#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "measure/unit_series.hpp"

namespace comove {

/// The pairs of a huge near-clique that could miss the threshold in the next few windows.
///
/// Its 200 million pairs take too long to compute at each close. So they are computed between two
/// closes, and those that are not far above the threshold are listed. Each slot's series is kept
/// too. How far that has *drifted* in a later window bounds the change in all the slot's
/// correlations, so only some listed pairs, and the few slots that have drifted far, need to be
/// computed again.
///
/// The bound is measured from the series themselves, so the answer is exact for any later window.
class CloseCalls {
 public:
  /// Lists the pairs among `slots`, in the window that `series` is at.
  CloseCalls(const UnitSeries& series, std::span<const Vertex> slots, Crew& crew);

  /// Those that it was given, less any that were not rounded.
  std::span<const Vertex> slots() const { return slots_; }

  struct Answer {
    /// The pairs that do not reach the threshold, as places in slots(). Those of `strays` are
    /// left out, wholly or in part.
    std::vector<Edge> missing;
    /// Places whose slots miss so many that they were not listed.
    std::vector<std::uint32_t> strays;
    /// How many slots had drifted far. When they become many, it is time for a new list.
    std::size_t drifted = 0;
  };

  /// For the window that `series` is now at. Empty if too much has changed for the list to help.
  std::optional<Answer> missing_pairs(const UnitSeries& series, Crew& crew) const;

 private:
  struct Call {
    Edge places;
    std::int32_t product;
  };

  std::vector<Call> list_block(const UnitSeries& series, std::size_t block) const;
  std::vector<float> drifts(const UnitSeries& series, Crew& crew) const;
  Answer compare_drifted(const UnitSeries& series, std::span<const std::uint32_t> drifted,
                         const std::vector<bool>& has_drifted) const;

  std::vector<Vertex> slots_;
  std::size_t stride_;
  std::uint64_t position_;
  /// The rounded series of those slots, in their order.
  std::vector<std::int16_t> units_;
  /// A pair that is not listed had at least this product.
  std::int32_t bar_;
  /// For each block of kTile places, its pairs with the earlier places. Empty if they were too
  /// many.
  std::vector<std::vector<Call>> calls_;
};

}  // namespace comove
