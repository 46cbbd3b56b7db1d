#pragma once

#include "cluster/cluster.hpp"

namespace comove {

/// Something that dials the correlators or judges, which come and go while it runs.
class FollowsNodes {
 public:
  virtual ~FollowsNodes() = default;

  /// `cluster` has the nodes that there are now. It is not kept.
  virtual void follow(const Cluster& cluster) = 0;
};

}  // namespace comove
