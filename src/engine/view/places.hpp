#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/time.hpp"
#include "view/jumps.hpp"
#include "view/slice.hpp"

namespace comove {

/// One version's place in a window.
struct Place {
  /// 0 for a place before the data began, in trading time.
  Version version;
  /// The returns over the view's horizon, and over one step.
  SlicePtr returns = Slice::zero();
  SlicePtr step_returns = Slice::zero();
  /// The market's return. 0 unless the view is market-neutral.
  std::int64_t market = 0;
  /// How many of `returns` were clamped.
  std::uint32_t clamped = 0;
  /// Whether any of `step_returns` is not 0, and the hash and a view of `returns`. The slices are
  /// far apart in memory, so a pass over a window is much quicker with these.
  bool has_move = false;
  std::uint64_t hash = 0;
  SliceView view{};
  /// The changes of price at this version that follow a gap.
  Jumps gaps;
  /// In trading time, all changes of price in the versions passed over since this one.
  Jumps passed_over;
  /// As usual::scale_of() its step, or 0 if it has none.
  std::uint32_t scale = 0;
};

/// A window's places, oldest first. Copies share one array, in which a later window only adds its
/// newest place behind the others. No copy changes with another, and each may be on its own thread.
class Places {
 public:
  Places() = default;
  explicit Places(std::span<const Place> places) { renew(places); }

  std::span<const Place> all() const { return own_; }

  /// Drops the oldest, and adds the newest.
  void slide(Place newest);

  /// Does ahead any copying that the next slide() needs.
  void make_room();

  /// Of the newest place.
  void set_passed_over(Jumps jumps);

 private:
  struct Array {
    std::vector<Place> places;
    /// Whoever raises this may write the place that it has passed.
    std::atomic<std::size_t> used;
  };

  std::size_t end() const { return own_.data() + own_.size() - array_->places.data(); }
  void renew(std::span<const Place> places);

  std::shared_ptr<Array> array_;
  std::span<const Place> own_;
};

}  // namespace comove
