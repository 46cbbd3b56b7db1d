#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "graph/graph.hpp"
#include "groups/rules.hpp"
#include "search/vertex_set.hpp"

namespace comove {

/// The best list of groups that can be made from the cliques seen for one graph.
///
/// At all times the groups are cliques of at least min_size, disjoint and largest first, and each
/// is maximal among what the earlier ones leave. Ties go to the previous version's members.
class Ranking {
 public:
  /// The graph is borrowed, and must not change while the ranking is in use.
  Ranking(const Graph& graph, GroupRules rules) : graph_(&graph), rules_(rules) {}

  /// Names the groups that ties go to, which may be any numbers and are repaired, and then
  /// add()s `cliques`.
  void prefer(std::span<const Clique> previous, std::span<const Clique> cliques = {});

  /// Adds cliques of this graph, which the caller has checked, and ranks again from `rank` on. An
  /// earlier group changes only if a later one outgrows it.
  void add(std::span<const Clique> cliques, std::size_t rank = 0);

  /// Raises the rules' number of groups by one. A caller that settles the ranks one at a time so
  /// spares add() the lower ones.
  void open_rank() {
    ++rules_.groups;
    rank_from(groups_.size());
  }

  /// Fills any vacant rank by exhaustive search. Returns whether the list is full or no clique of
  /// min_size is left; false only if that proof is too long, which takes a far larger min_size than
  /// the default.
  bool fill();

  const Groups& groups() const { return groups_; }
  bool full() const { return groups_.size() >= rules_.groups; }
  const Graph& graph() const { return *graph_; }
  GroupRules rules() const { return rules_; }

  /// The vertices that the groups before `rank` leave.
  VertexSet left_for(std::size_t rank) const;

  /// The size that a clique must exceed to improve on `rank`, which may be vacant.
  std::size_t size_to_beat(std::size_t rank) const;

 private:
  /// What a lead became among the vertices left for a rank. The lower ranks meet the same leads,
  /// and it holds for them while they have all its members.
  struct Settled {
    Clique lead;
    std::size_t rank;
    Clique clique;
    /// How many of its members were in the previous groups.
    std::size_t kept;
  };

  void rank_from(std::size_t rank);
  Clique best_among(const VertexSet& left);
  std::vector<Clique> leads_among(const VertexSet& left) const;
  const Settled& settle_once(Clique lead, const VertexSet& left);
  Clique settle(Clique lead, const VertexSet& left) const;

  const Graph* graph_;
  GroupRules rules_;
  /// The previous groups, repaired, and all who were in them.
  std::vector<Clique> previous_;
  VertexSet previous_members_;
  /// Oldest first, and the oldest go when there are more than a few for each group.
  std::vector<Clique> candidates_;
  std::vector<Settled> settled_;
  Groups groups_;
};

}  // namespace comove
