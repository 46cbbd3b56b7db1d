#pragma once

#include <CLI/CLI.hpp>
#include <cstddef>
#include <string>
#include <vector>

#include "groups/rules.hpp"
#include "search/search.hpp"

namespace comove::bench {

/// What a version's groups are compared with.
struct Reference {
  /// A shell command that reads a DIMACS graph, and whose last line is the size of the largest
  /// clique. It fails if it cannot prove one, for instance under `timeout`. Empty for none.
  std::string solver;
  /// How many ranks, from the first, the solver is asked about.
  std::size_t solver_ranks = 10;
  /// For each rank that the solver does not settle, in millions.
  double work = 150;

  void add_options(CLI::App& app);
};

struct RankCheck {
  std::size_t size = 0;
  /// The largest clique among the vertices that the groups before it leave.
  std::size_t best = 0;
  /// Whether the solver proved `best`. If not, it is the best of a long search and the plants.
  bool exact = false;
};

/// Checks each group in turn. A large clique that was missed counts against every rank it beats.
std::vector<RankCheck> check_ranks(const Graph& graph, const Groups& groups,
                                   const std::vector<std::vector<Vertex>>& plants,
                                   const Reference& reference);

/// The largest clique that a short search finds among `members`, of which there are few.
Clique clique_within(const Graph& graph, const std::vector<Vertex>& members);

}  // namespace comove::bench
