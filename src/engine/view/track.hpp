#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "view/robust.hpp"
#include "view/window.hpp"

namespace comove {

/// What a Tape remembers of one version.
struct TapeEntry {
  Version version;
  SlicePtr returns = Slice::zero();
  /// As in Place.
  Jumps gaps;
  Jumps passed_over;
  /// By line.
  std::map<std::string, std::uint64_t> late_quotes;
  /// The same for earlier ones that may have changed this version.
  std::map<std::string, std::uint64_t> lingering;
  std::uint32_t gaps_left_out = 0;
  /// Place::market, if `returns` are of only a part of the market.
  std::optional<std::int64_t> market;
  /// As in Place.
  std::uint32_t scale = 0;
  /// What the factors leave of `returns`. It is 0 where they are, so it need hold no column.
  SlicePtr residuals = Slice::zero();
};

/// Keeps one window's series and sums up to date as its Tape moves on.
class Track {
 public:
  /// All that decides a window's series. Views that differ in nothing else could share a track.
  struct Shape {
    std::uint32_t length = 0;
    /// How many places before the tape's newest the window ends.
    std::uint32_t lag = 0;
    std::uint32_t horizon = 1;
    bool market_neutral = false;
    bool robust = false;
    bool residual = false;
    /// Where returns are clamped.
    std::int32_t limit = kReturnLimit;
    bool operator==(const Shape&) const = default;

    /// Of the view's own window, and of the one before it if the view is emerging.
    static Shape of(const wire::View& view, const wire::Settings& settings);
    static std::optional<Shape> earlier(const wire::View& view, const wire::Settings& settings);
  };

  /// Starts with no slots, as if it had slid over all these entries from a window of zeros.
  explicit Track(const Shape& shape, const std::deque<TapeEntry>& entries = {},
                 std::span<const std::uint64_t> keys = {});

  const Shape& shape() const { return shape_; }

  /// Takes new holders of the slots.
  void set_symbols(std::shared_ptr<const Symbols> symbols);

  /// Moves on by one place, for a tape whose newest entry is now `entries[newest]`. `keys` are the
  /// Columns'.
  void slide(const std::deque<TapeEntry>& entries, std::size_t newest,
             std::span<const std::uint64_t> keys);

  /// Replaces Place::passed_over of the newest place.
  void set_passed_over(Jumps jumps);

  /// Does ahead what it can of one slide() and the window() after it. It may be left out.
  void prepare();

  /// Oldest first.
  std::span<const Place> places() const { return window_.places(); }

  /// The series and sums as they stand, as a window of one of the step's views. The Tape fills in
  /// the rest.
  Window window(std::shared_ptr<const wire::Step> step, int view_index, std::uint64_t position);

 private:
  /// What is known of the window that follows.
  struct Ahead {
    /// The slots whose caps may change, in rising order, and their series with room for one more.
    std::vector<Vertex> contested;
    std::vector<std::int32_t> series;
    /// Whether the track has slid to that window.
    bool has_come = false;
  };

  Place make_place(const std::deque<TapeEntry>& entries, std::size_t at,
                   std::span<const std::uint64_t> keys);
  void clamp_returns(Place& place, std::span<const std::uint64_t> keys);
  void add_to_totals(const Slice& slice, int sign);
  SlotSums slid_sums(const Place& entering, const Place& leaving);
  SlotSums& own_sums();
  void accumulate(const Jumps& jumps, int sign);
  void count_moves(std::span<const Vertex> slots);
  void count_moments(std::vector<Vertex> slots);

  Shape shape_;
  Window window_;
  /// Empty while the sums are those of the last window(), which shares them with `window_`.
  std::optional<SlotSums> sums_;
  /// In rising order: the slots with new holders, whose sums mean nothing until the next window().
  std::vector<Vertex> uncounted_;
  /// The slot of each holder, by its key.
  absl::flat_hash_map<std::uint64_t, Vertex> slots_;
  /// By key: the sum of an instrument's jumps in the window, unless that is 0. A late feed gives
  /// every instrument one at every place, and then all of them a slot at once.
  absl::flat_hash_map<std::uint64_t, std::int64_t> jump_sums_;
  /// By column: the returns over the horizon, before the clamp.
  std::vector<std::int64_t> totals_;
  CapWatch cap_watch_;
  std::optional<Ahead> ahead_;
};

}  // namespace comove
