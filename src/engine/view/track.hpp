#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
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
    /// Where returns are clamped.
    std::int32_t limit = kReturnLimit;
    bool operator==(const Shape&) const = default;
  };

  /// Starts with a window of zeros and no slots.
  explicit Track(const Shape& shape);

  const Shape& shape() const { return shape_; }

  /// Takes new holders of the slots, and works out the sums of those that have changed.
  void set_symbols(std::shared_ptr<const Symbols> symbols);

  /// Moves on by one place, for a tape whose newest entry is now `entries[newest]`. `keys` are the
  /// Columns'.
  void slide(const std::deque<TapeEntry>& entries, std::size_t newest,
             std::span<const std::uint64_t> keys);

  /// Replaces Place::passed_over of the newest place.
  void set_passed_over(Jumps jumps);

  /// The series and sums as they stand. The Tape fills in the rest.
  Window window();

 private:
  Place make_place(const std::deque<TapeEntry>& entries, std::size_t at,
                   std::span<const std::uint64_t> keys);
  void clamp_returns(Place& place, std::span<const std::uint64_t> keys);
  std::int32_t wanted_cap(Vertex v) const;
  void accumulate(const Place& place, int sign);
  void accumulate(const Place& place, Vertex v, int sign);
  void accumulate(const Jumps& jumps, int sign);
  void add_moments(const Place& place, Vertex v, int sign);
  void recount(Vertex v);

  Shape shape_;
  Window window_;
  /// The slot of each holder, by its key.
  absl::flat_hash_map<std::uint64_t, Vertex> slots_;
  /// By column: the returns over the horizon, before the clamp.
  std::vector<std::int64_t> totals_;
  /// By slot, in a robust view: the sizes of the returns before their cap.
  std::vector<SizeCounts> sizes_;
  /// By slot, if the limit lets there be any: how many returns are beyond kReturnLimit.
  std::vector<std::uint32_t> large_;
};

}  // namespace comove
