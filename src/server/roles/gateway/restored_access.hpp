#pragma once

#include <string>

#include "cluster/cluster.hpp"
#include "log/replicated_log.hpp"
#include "roles/gateway/leader.hpp"

namespace comove {

/// A gateway's part in withholding the access that a restore would revive. See
/// users/held_access.hpp.
class RestoredAccess {
 public:
  /// The references outlive this. `node` is this gateway's name.
  RestoredAccess(Env& env, const Cluster& cluster, const log::ReplicatedLog& log, std::string node)
      : env_(env), cluster_(cluster), log_(log), node_(std::move(node)) {}

  /// While this is so, `catalog` is shown to nobody.
  bool awaits_hold(const Catalog& catalog) const;

  /// Logs the next change that is due, if any. The last one carries the restore's audit line.
  void poll(Leader& leader);

 private:
  Env& env_;
  const Cluster& cluster_;
  const log::ReplicatedLog& log_;
  std::string node_;
};

}  // namespace comove
