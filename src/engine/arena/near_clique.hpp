#pragma once

#include <cstdint>
#include <vector>

#include "base/crew.hpp"
#include "graph/graph.hpp"
#include "search/search.hpp"

namespace comove {

/// A huge clique is a few missing edges. This is a set of slots in which all but those are edges.
struct NearClique {
  std::vector<Vertex> slots;
  /// As places in `slots`, each pair once.
  std::vector<Edge> missing;
  /// Places that are to be left out, and whose missing edges need not all be listed.
  std::vector<Vertex> strays;
};

struct Candidate {
  Clique members;
  /// Some of the slots that miss an edge to one of them.
  std::vector<Vertex> ruled_out;
};

/// A large clique of those slots. It keeps the ones that miss fewest. Then a team of searches, with
/// `work` each, tries exchanges among the few that are contested.
Candidate clique_within(const NearClique& near, Work work, std::uint64_t seed, Crew& crew);

}  // namespace comove
