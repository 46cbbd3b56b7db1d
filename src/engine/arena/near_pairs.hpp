#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "measure/known_series.hpp"
#include "measure/rounded_series.hpp"

namespace comove {

/// Lists, before the close, the few pairs of a sparse graph that could be linked after it.
///
/// It scans all pairs over a *core*: the places that will stay in the window for the next few
/// steps. With r for a pair's correlation there, and c for the share that the core has of either
/// slot's spread in a later window, their correlation in that window is at most
///
///     sqrt(r * r * c * c + 1 - c * c).
///
/// So a pair that was not *near* the threshold can be linked only if both of its slots are *loud*,
/// with a small c, or if one is *unwatched*. In a long window a core lasts for many steps, so each
/// step scans only some tiles again.
class NearPairs {
 public:
  enum class Standing : std::uint8_t {
    /// Or it can have no edge.
    kCalm,
    kLoud,
    /// Its returns are not those that were scanned.
    kUnwatched,
  };

  /// Gets ready for the window after that of `series`. It keeps what it has done if it is stopped.
  /// If too many pairs are near, it gives up for some steps.
  void renew(const SlotSeries& series, Crew& crew, const std::stop_token& stop);

  /// Whether it is ready for that window, which may be any.
  bool covers(const Window& window) const;

  /// Each tile has the pairs whose lesser slot, `b`, is in it.
  std::size_t tiles() const { return tiles_.size(); }
  std::span<const Edge> pairs(std::size_t tile) const { return tiles_[tile].pairs; }
  std::size_t count_pairs() const;

  /// By slot, for a series that has closed on a window that is covered. `was_prepared` says that
  /// it had been prepared on the window of the last renew().
  std::vector<Standing> standings(const KnownSeries& series, bool was_prepared) const;

 private:
  /// What suits a window of some size and threshold.
  struct Plan {
    /// The most of a calm slot's squared spread that may lie outside a core.
    float outside = 0;
    /// How many steps a core lasts.
    std::size_t steps = 1;
    bool operator==(const Plan&) const = default;
  };

  struct Core {
    /// The position of the last window that holds it.
    std::uint64_t until;
    /// By slot. Infinite for one whose pairs were scanned again later.
    std::vector<float> spreads;
  };

  struct Tile {
    /// That of its core, or 0.
    std::uint64_t until = 0;
    std::vector<Edge> pairs;
  };

  static std::optional<Plan> plan_for(const Window& window);

  bool continues(const Window& window) const;
  bool is_unwatched(const Window& window, Vertex v) const;
  void clear();
  std::vector<Vertex> take_core(const SlotSeries& series, Crew& crew);
  void scan(std::span<const Vertex> rows, Vertex first_column, std::vector<Edge>& pairs) const;
  bool scan_slots(std::span<const Vertex> slots, Crew& crew, const std::stop_token& stop);
  bool scan_tiles(Crew& crew, const std::stop_token& stop);

  /// The window of the last renew().
  WindowPtr last_;
  Plan plan_;
  /// Its core.
  RoundedSeries rounded_;
  /// By tile: a bit for each slot that was eligible in it.
  std::vector<std::uint64_t> watched_;
  /// The cores that the next window holds, oldest first, and each slot's least spread in any.
  std::deque<Core> cores_;
  std::vector<float> least_spreads_;
  std::vector<Tile> tiles_;
  /// Every slot, in rising order.
  std::vector<Vertex> all_;
  /// The position at which it last gave up.
  std::optional<std::uint64_t> gave_up_at_;
};

}  // namespace comove
