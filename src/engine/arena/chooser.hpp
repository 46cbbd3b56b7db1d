#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>

#include "arena/all_pairs.hpp"
#include "arena/graph_ahead.hpp"
#include "arena/large_groups.hpp"
#include "arena/limits.hpp"
#include "arena/ring_ranking.hpp"

namespace comove {

/// Chooses one view's groups from its windows alone, before the correlators have their graphs.
///
/// It computes pairs exactly, most of them before the close: those of a ring around each group that
/// it knows of, or all. Whatever it is told, its groups are cliques of the window's graph to which
/// nothing can be added. Good hints only make them larger.
/// It has no clock, so the same seed and calls give the same groups with a crew of any size.
class Chooser {
 public:
  /// What is known of earlier versions. Both may hold any numbers.
  struct Hints {
    /// The last groups, to which ties go.
    Groups previous;
    /// The best cliques of the last whole graph, with some to spare.
    Groups leads;

    Groups all() const;
    bool operator==(const Hints&) const = default;
  };

  using Choice = AllPairs::Choice;

  /// The crew is borrowed.
  Chooser(std::uint64_t seed, Crew& crew, const ArenaLimits& limits = {})
      : limits_(limits),
        all_pairs_(mix(seed), crew, limits),
        large_(limits.large, mix(seed + 1), crew),
        series_(crew),
        graph_(series_),
        ranking_(series_, limits, mix(seed + 2), crew) {}
  /// Its parts borrow the series.
  Chooser(Chooser&&) = delete;

  /// Does what it can of choose() for the window after `last`. If it is asked to stop, it returns
  /// within a few milliseconds and keeps what it has done.
  void prepare(const WindowPtr& last, const Hints& hints, Work work,
               const std::stop_token& stop = {});
  Choice choose(const WindowPtr& window, const Hints& hints, Work work);

  /// The returns of the last window or of the one before, if it holds any.
  const SlotSeries* series() const { return returns_; }

 private:
  void forget_products();
  void take_hints(const Hints& hints);
  float density_of(Clique group) const;
  Hints standing(Hints hints);
  Groups shocked(const Hints& hints) const;
  Choice in_rings(const WindowPtr& window, const Hints& hints, Work work);
  Choice among_all(const Window& window, const Bundles& edges, const Hints& hints, Work work);

  ArenaLimits limits_;
  AllPairs all_pairs_;
  LargeGroups large_;
  KnownSeries series_;
  GraphAhead graph_;
  RingRanking ranking_;
  const SlotSeries* returns_ = nullptr;
  /// What the ranking has been told.
  std::optional<Hints> told_;
  Groups runners_up_;
  /// How many large groups the rings were prepared beside.
  std::size_t large_ahead_ = 0;
  /// Whether the market has been sampled for the groups that follow one which is about to go.
  bool has_sampled_ = false;
  bool was_short_ = false;
};

}  // namespace comove
