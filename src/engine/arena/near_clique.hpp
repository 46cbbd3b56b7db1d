#pragma once

#include <cstdint>
#include <vector>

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

/// A large clique of those slots. It keeps the ones that miss fewest, and then spends `work` on
/// exchanges. Ties go to the `favoured` slots.
Candidate clique_within(const NearClique& near, const Clique& favoured, Work work,
                        std::uint64_t seed);

}  // namespace comove
