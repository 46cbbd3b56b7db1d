#pragma once

#include <map>
#include <memory>

#include "cluster/cluster.hpp"
#include "log/replicated_log.hpp"
#include "runtime/dialer.hpp"

namespace comove {

/// Tells the roster to any gateway that runs where the log's once were. Started on empty folders
/// with an old cluster file, those would know nobody to ask, and found a second log.
class FormerSeats {
 public:
  /// The references outlive this.
  FormerSeats(Env& env, const Cluster& cluster, const NodeSpec& spec, const log::ReplicatedLog& log)
      : env_(env), hello_(cluster.hello(spec.name, wire::Hello::SEATS)), log_(log) {}

  /// Follows the log's roster.
  void poll();

 private:
  Env& env_;
  wire::Hello hello_;
  const log::ReplicatedLog& log_;
  log::SharedRoster roster_;
  std::map<Address, std::unique_ptr<Dialer>> dialers_;
};

}  // namespace comove
