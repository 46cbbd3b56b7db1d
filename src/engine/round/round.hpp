#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "comove/farm.pb.h"
#include "comove/result.pb.h"
#include "groups/team.hpp"
#include "round/drafter.hpp"
#include "round/graph_copy.hpp"
#include "round/leads.hpp"

namespace comove {

/// One view from its whole graph on. It takes a version's window and flips. Then it either gives
/// the version's result, or checks one that an EarlyRound gave and looks for what the next should
/// try. A judge and a replay both use it, and differ only in who helps and in how long they search.
/// It has no clock, so the same seed and the same calls give the same results with any crew.
///
///     kNoGraph --move_to()--> kMoved --decide() or survey()--> kSearched --offer()--.
///                               ^--------------move_to()----------' ^---------------'
class Round {
 public:
  enum class Stage { kNoGraph, kMoved, kSearched };

  /// For each of the team's searches at 4,000 slots, when no farm helps. Some 5 ms.
  static constexpr Work kBudgetAlone = 4'000'000;

  /// What move_to() takes.
  struct Leg {
    WindowPtr window;
    wire::GraphUpdate update;
  };

  /// The crew is borrowed.
  Round(std::uint32_t stripes, std::uint64_t seed, Crew& crew)
      : crew_(crew), copy_(stripes, crew), seed_(seed), team_(seed, crew) {}
  /// The searches borrow the graph.
  Round(Round&&) = delete;

  /// Moves to the graph of `window`, whose groups are to resemble those of the `previous` result.
  /// Throws Error, and is left with no graph, if the update is malformed, does not start from the
  /// graph held, or came from another window.
  void move_to(WindowPtr window, const wire::GraphUpdate& update, const wire::Result& previous);

  /// The version's result, after each search has done about `work`, or several times that if there
  /// were no groups to start from. It is as Drafter::draft() leaves it, with `edges` and `digest`.
  wire::Result decide(Work work, const ResultPtr& previous, Drafter& drafter);

  /// Fills the empty `results` for this version and the `next` ones, whose graphs are searched side
  /// by side. Only ties and names are settled in turn. It ends on the last graph. If it throws, as
  /// move_to() does, the results that it has made still hold.
  void decide_stretch(std::span<const Leg> next, Work work, const ResultPtr& previous,
                      Drafter& drafter, std::vector<wire::Result>& results);

  /// What the graph adds to `early`, a result of its version, and which groups it disagrees with.
  /// The caller adds the time.
  wire::GraphReport check(const wire::Result& early) const;

  /// Searches as decide() does, for a few more groups, and makes no result.
  void survey(Work work);

  /// Takes what others found in the graph held, as a start for the next one. They may be any
  /// numbers. Returns how many were dropped because they are not cliques.
  std::size_t offer(std::vector<Clique> cliques);

  /// The best cliques that searching and offers have given.
  Leads leads() const { return {team_.groups(), searched_}; }

  /// The work that finds good groups with no help: one `budget` for every 4,000 slots.
  static Work work_alone(const Window& window, Work budget = kBudgetAlone);

  Stage stage() const { return stage_; }
  /// These two are of the graph held.
  Version version() const { return copy_.version(); }
  const Window& window() const { return *window_; }

 private:
  /// A version of a stretch that the round has moved on from.
  struct Passed {
    Team team;
    Graph graph{};
    GroupRules rules{};
    std::uint64_t hash = 0;
    WindowPtr window;
    Groups previous;
  };

  void search(GroupRules rules, Work work);
  void set_aside(Passed& passed);

  Crew& crew_;
  Stage stage_ = Stage::kNoGraph;
  GraphCopy copy_;
  WindowPtr window_;
  /// The window of the team's groups.
  WindowPtr searched_;
  Groups previous_;
  std::uint64_t seed_;
  Team team_;
  /// Kept from one stretch to the next.
  std::deque<Passed> passed_;
};

}  // namespace comove
