#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "arena/limits.hpp"
#include "arena/sparse_graph.hpp"
#include "groups/team.hpp"

namespace comove {

/// Chooses a view's groups from all the pairs of its window, for views whose groups change too fast
/// to be followed. It has no clock, so the same seed and calls give the same groups with any crew.
///
/// A slot that is in no clique of more than k can join no group of k. So the search gets only the
/// slots that peel() leaves, for a k somewhat under the size of the last group. In a sparse graph
/// they are so few that one short search for each rank does as well as a Team.
///
/// A wide market has so many chance edges that peeling can leave most slots. There the search gets
/// those that prospect() likes, and any that could then join a group.
class AllPairs {
 public:
  struct Choice {
    Groups groups;
    /// Whether the list is full, or no further group is left in the whole graph.
    bool complete = true;
    /// How many slots were searched among.
    std::size_t searched = 0;
  };

  /// The crew is borrowed.
  AllPairs(std::uint64_t seed, Crew& crew, const ArenaLimits& limits = {})
      : limits_(limits), crew_(crew), random_(seed), team_(random_(), crew) {}
  /// The searches borrow the graph.
  AllPairs(AllPairs&&) = delete;

  /// Ties go to `previous`, and `leads` are further sets to start from. Both may hold any numbers.
  /// Each of a Team's searches does `work` at most.
  Choice choose(const Window& window, const Bundles& edges, const Groups& previous,
                const Groups& leads, Work work);

 private:
  /// Makes `graph_` that among `slots`, which rise.
  void fill(const Bundles& edges, std::span<const Vertex> slots, std::span<const Vertex> vertex_of);
  void fill(std::span<const Vertex> slots, std::span<const Vertex> vertex_of);
  /// Nothing if peeling leaves more than `most` slots.
  std::optional<Choice> among_peeled(const Bundles& edges, Vertex market, std::size_t most,
                                     GroupRules rules, const Groups& previous, const Groups& leads,
                                     Work work);
  Choice among_prospects(GroupRules rules, const Groups& previous, Groups leads, Work work);
  Choice search(const Bundles& edges, std::vector<Vertex> slots, Vertex market, GroupRules rules,
                const Groups& previous, const Groups& leads, Work work);
  Choice rank_in_turn(GroupRules rules, const Groups& previous, Groups leads, Work work);

  ArenaLimits limits_;
  Crew& crew_;
  Random random_;
  /// The slots that the graph's vertices stand for. The team goes on for as long as they stay.
  std::vector<Vertex> searched_;
  Graph graph_;
  SparseGraph sparse_;
  Team team_;
};

}  // namespace comove
