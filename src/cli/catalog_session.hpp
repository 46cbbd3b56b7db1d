#pragma once

#include <string>
#include <vector>

#include "client/catalog_client.hpp"
#include "runtime/cluster_clock.hpp"
#include "system/system_env.hpp"

namespace comove::cli {

/// Its lines, oldest first. It warns of any part that the log no longer has. Throws Error.
std::vector<std::string> read_audit_trail(SystemEnv& env, const Cluster& cluster);

/// An operator's hold on the named tokens and the sessions. Its calls block, and throw Error.
class CatalogSession {
 public:
  /// Waits for a current copy of the entries that start with these, and for the cluster's time.
  CatalogSession(SystemEnv& env, const Cluster& cluster, std::vector<std::string> prefixes);

  const Catalog& copy() const { return catalog_.copy(); }

<<<<<<< HEAD
  /// Bounds on the cluster's time, by which entries expire. This machine's may be wrong.
  UnixNanos now() const { return clock_.earliest().value(); }
  UnixNanos latest() const { return clock_.latest().value(); }
  /// Waits until those are close, which takes most gateways' clocks to agree, and gives the first.
  UnixNanos await_time();
=======
  /// Makes the change, with `what` as its line of the audit trail.
  void change(wire::CatalogChange change, const std::string& what);
>>>>>>> 3830b589 (Shelve books, alerts, Kafka, the archive, search and rolling upgrades)

  /// Makes the change, together with the line `what` of the audit trail.
  void change(wire::CatalogChange change, const std::string& what);

  std::vector<std::string> read_trail() { return read_audit_trail(env_, cluster_); }

 private:
  SystemEnv& env_;
  Cluster cluster_;
  CatalogClient catalog_;
  ClusterClock clock_;
};

/// Writes into the audit trail, if the cluster has one, that an operator asked to do `what`, and
/// then calls `act`. That may be what mends the log, so a line that cannot come before it comes
/// after.
void audit_and_do(const std::string& cluster_file, const std::string& what,
                  const std::function<void()>& act);

}  // namespace comove::cli
