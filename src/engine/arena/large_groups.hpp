#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "arena/watched_pairs.hpp"
#include "base/random.hpp"
#include "groups/rules.hpp"
#include "measure/known_series.hpp"

namespace comove {

/// Chooses the groups that are too large to be searched for, as after a crash.
///
/// Such a group is the top of the market, ranked along one series, less a few slots. So it is swept
/// (sweep.hpp) in the version that makes it, and followed (WatchedPairs) in those after. It
/// has no clock, so the same seed and calls give the same groups with a crew of any size.
class LargeGroups {
 public:
  struct Choice {
    /// They share no slot, and the largest is first. Nothing that the earlier ones leave can be
    /// added to any.
    Groups large;
    /// Smaller cliques that a sweep came upon. None if the large groups were only followed.
    Groups leads;
  };

  /// A group is large from `least` members on. The crew is borrowed.
  LargeGroups(std::size_t least, std::uint64_t seed, Crew& crew)
      : least_(least), random_(seed), crew_(crew) {}

  /// Does ahead, in the window that `series` is at, what it can of the next choose(). Without a
  /// large lead it keeps only the room for the rounded series, in case a crash comes. If it is
  /// asked to stop, a later call goes on, even for a later window.
  void prepare(const SlotSeries& series, const Groups& leads, const std::stop_token& stop = {});

  /// Ends what prepare() has left of the work on the last sweep. To be called before `known`
  /// closes.
  void settle(KnownSeries& known);

  /// For the window in which `known` has closed. It looks along each large one of the `leads`, and
  /// each set of `shocked` slots, which one step has moved far in one direction. All may hold any
  /// numbers.
  Choice choose(KnownSeries& known, const Groups& leads, const Groups& shocked, GroupRules rules,
                Work work);

 private:
  using Slots = std::vector<Vertex>;

  struct Found : Candidate {
    /// The members and some others, the loosest last.
    Slots ranking;
  };

  /// A sweep for the next WatchedPairs. It may outlast its window, so it has its own series.
  struct Renewal {
    SlotSeries series;
    RoundedSeries rounded;
    std::optional<Sweep> sweep;
  };

  void begin_renewal(const WindowPtr& window, const Clique& lead);
  void follow(const SlotSeries& series, const Clique& lead);
  void sweep_off_top(KnownSeries& known, const Clique& along, const Clique& favoured);
  void keep(Found found);
  void add_joiners(const KnownSeries& series, Found& group) const;
  Groups make_maximal(const KnownSeries& series);

  std::size_t least_;
  Random random_;
  Crew& crew_;
  RoundedSeries rounded_;
  /// Those of the largest group.
  std::optional<WatchedPairs> watched_;
  std::unique_ptr<Renewal> renewal_;

  /// The rest is of the call that is under way.
  GroupRules rules_;
  Work work_ = 0;
  std::vector<Found> found_;
  Groups leads_;
  /// By slot: whether a large group has it.
  std::vector<std::uint8_t> is_taken_;
};

}  // namespace comove
