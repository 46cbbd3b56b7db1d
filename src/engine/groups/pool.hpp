#pragma once

#include <cstddef>
#include <vector>

#include "graph/graph.hpp"
#include "groups/rules.hpp"

namespace comove {

/// The cliques of one graph that are worth choosing from, out of any number of reports.
///
/// The largest cliques reported are near copies of the first group, so size alone is a poor guide.
/// The pool keeps layers instead: the cliques that would make the best list of groups, then those
/// that would make the best list without the first layer, and so on.
class CliquePool {
 public:
  static constexpr std::size_t kLayers = 3;

  /// The graph is borrowed, and must not change while the pool is in use.
  CliquePool(const Graph& graph, GroupRules rules) : graph_(&graph), rules_(rules) {}

  /// Takes any numbers. Returns false, and keeps nothing, unless they are a sorted clique.
  bool add(Clique clique);

  /// At most kLayers cliques for each group, the most useful first.
  const std::vector<Clique>& best();

 private:
  void move_layer_to(std::vector<Clique>& kept);

  const Graph* graph_;
  GroupRules rules_;
  std::vector<Clique> cliques_;
};

}  // namespace comove
