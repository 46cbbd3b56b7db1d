#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "arena/sparse_graph.hpp"
#include "groups/rules.hpp"

/// Finds the small part of a wide and sparse graph in which its largest cliques are likely to be.
namespace comove {

struct Prospects {
  /// In rising order.
  std::vector<Vertex> slots;
  /// Cliques among them that share no slot.
  Groups seeds;
};

/// Dives from every slot, and takes the largest cliques that this and the `known` sets give, with
/// the slots around each, until it has about `room`. The sets may hold any numbers. Dives give up
/// on cliques of fewer than `least` members. The outcome does not depend on the crew.
Prospects prospect(const SparseGraph& graph, const Groups& known, std::size_t least,
                   std::size_t room, std::uint64_t seed, Crew& crew);

/// In rising order: the slots that could be added to a group, and are in none before it.
std::vector<Vertex> list_joiners(const SparseGraph& graph, const Groups& groups);

}  // namespace comove
