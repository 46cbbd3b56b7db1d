#pragma once

#include <cstdint>
#include <span>

#include "groups/rules.hpp"
#include "search/search.hpp"

namespace comove {

/// What choose_by_proof() may spend on a graph, for each of its vertices.
struct Effort {
  /// Steps of exact search, over all ranks.
  std::int64_t steps = 100;
  /// Of local search, for the first rank. The later ranks share twice as much.
  Work work = 200;
};

struct ProvenGroups {
  Groups groups;
  /// Whether no clique is larger than the first group, or if there is none, whether none is left.
  bool proven = false;
  /// Whether the list is full, or no further group is left.
  bool complete = true;
};

/// Chooses the groups of a graph that is small enough to be searched anew at each version. Each
/// rank is searched exactly, and by phased local search if that does not finish within its share of
/// the effort. Below a rank that stays unproven, the usual effort has only local search, of every
/// other rank and the last, by turns from seed to seed. Ties go to `previous`, which may be any
/// numbers. It keeps no state, so the same arguments give the same groups on any node.
ProvenGroups choose_by_proof(const Graph& graph, GroupRules rules, std::span<const Clique> previous,
                             std::uint64_t seed, Effort effort = {});

}  // namespace comove
