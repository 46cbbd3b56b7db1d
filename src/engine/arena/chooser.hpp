#pragma once

#include <cstdint>
#include <span>

#include "arena/drawing.hpp"
#include "arena/limits.hpp"
#include "arena/links.hpp"
#include "groups/team.hpp"

namespace comove {

/// Chooses one view's groups from its windows alone, before the correlators have their graphs.
///
/// It computes a part of the graph exactly, searches that as a judge would search the whole, and
/// then shows that nothing outside can join a group. Whatever it is told, its groups are therefore
/// cliques of the window's graph to which nothing can be added. Good hints only make them larger.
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
  };

  struct Choice {
    Groups groups;
    /// Whether the list is full, or no further group is left in the whole graph.
    bool complete = true;
    /// How many slots that part had.
    std::size_t searched = 0;
  };

  /// The crew is borrowed.
  Chooser(std::uint64_t seed, Crew& crew, const ArenaLimits& limits = {})
      : crew_(crew),
        limits_(limits),
        random_(seed),
        drawing_(links_, limits, random_(), crew),
        team_(random_(), crew) {}
  /// The searches borrow the graph.
  Chooser(Chooser&&) = delete;

  /// Moves to any window. That is quickest if it follows the last one on the same Tape.
  void move_to(const WindowPtr& window) { links_.move_to(window, crew_); }

  /// Does ahead what it can of the next window's in_arena(), if that is given the same hints.
  void prepare(const Hints& hints);

  /// The two ways to that window's groups. Each of the team's searches does about `work`.
  Choice among_all(const Hints& hints, Work work);
  Choice in_arena(const Hints& hints, Work work);

 private:
  GroupRules rules() const { return GroupRules::of(links_.series().window().settings()); }

  Crew& crew_;
  ArenaLimits limits_;
  Random random_;
  Links links_;
  Drawing drawing_;
  Graph graph_;
  Team team_;
  /// Whether the vertices that the team remembers are slots, and not places in an arena.
  bool team_knows_slots_ = true;
};

}  // namespace comove
