#pragma once

#include <cstddef>
#include <vector>

#include "base/time.hpp"
#include "cluster/cluster.hpp"

namespace comove {

/// Who dials whom among the relays and searchers. It follows from the cluster file alone.
///
/// The first relays in the file, up to half of tuning.fan_out but at least two, are the roots. The
/// others hang below them in levels, at most that many from each relay. A searcher goes to a relay
/// on its own host while that has fewer than fan_out children, and else to the least loaded one.
class Tree {
 public:
  /// The cluster is borrowed.
  explicit Tree(const Cluster& cluster);

  bool is_root(const NodeSpec& relay) const;

  /// The node's own parent, and then a few to try while that one is away, which differ between
  /// siblings and never lie below the node. Empty for a root, or if there is no relay.
  std::vector<Address> parents(const NodeSpec& node) const;

  /// How long after the searchers' reports are due the relay waits for its children's. Each level
  /// waits less than the one above, so that a late searcher does not make its branch late.
  Duration patience(const NodeSpec& relay) const;

 private:
  /// Relays [first, end) by rank.
  struct Level {
    std::size_t first = 0;
    std::size_t end = 0;
  };

  std::size_t depth(std::size_t relay) const;
  std::size_t parent_of_relay(std::size_t relay) const;
  std::size_t parent_of_searcher(std::size_t searcher) const;

  const Cluster& cluster_;
  std::vector<const NodeSpec*> relays_;
  std::vector<Level> levels_;
};

}  // namespace comove
