#pragma once

#include <string>
#include <vector>

#include "client/catalog_client.hpp"
#include "runtime/cluster_clock.hpp"
#include "system/system_env.hpp"

namespace comove::cli {

/// Its lines, oldest first. It warns of any part that the log no longer has. Throws Error.
std::vector<std::string> read_audit_trail(SystemEnv& env, const Cluster& cluster);

/// An operator's hold on one log's catalog. Its calls block, and throw Error.
class CatalogSession {
 public:
  /// Waits for a current copy of the entries that start with these, and for the cluster's time.
  CatalogSession(SystemEnv& env, const Cluster& cluster, std::vector<std::string> prefixes);

  SystemEnv& env() const { return env_; }
  const Cluster& cluster() const { return cluster_; }
  const Catalog& copy() const { return catalog_.copy(); }
  /// Waits until the copy has all that was made before now.
  void catch_up();

  /// Bounds on the cluster's time, by which entries expire. This machine's may be wrong.
  UnixNanos now() const { return clock_.earliest().value(); }
  UnixNanos latest() const { return clock_.latest().value(); }
  /// Waits until those are close, which takes most gateways' clocks to agree, and gives the first.
  UnixNanos await_time();

  /// Makes the change, together with the line `what` of the audit trail.
  void change(wire::CatalogChange change, const std::string& what);
  /// Adds a further line to a change.
  void audit_in(wire::CatalogChange& change, const std::string& what);
  /// As change(), but it returns false if a condition did not hold.
  bool try_change(wire::CatalogChange change, const std::string& what);

  std::vector<std::string> read_trail() { return read_audit_trail(env_, cluster_); }

 private:
  SystemEnv& env_;
  Cluster cluster_;
  CatalogClient catalog_;
  ClusterClock clock_;
};

/// Writes a change that an operator has made into the audit trail, if the cluster has one.
void audit_change(SystemEnv& env, const Cluster& cluster, const std::string& what);

}  // namespace comove::cli
