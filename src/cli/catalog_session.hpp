#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "client/catalog_client.hpp"
#include "system/system_env.hpp"

namespace comove::cli {

/// Is given one or more whole lines.
using EachLines = std::function<void(std::string_view)>;

/// Reads it from the oldest line on. Throws Error.
void read_audit_trail(SystemEnv& env, const Cluster& cluster, const EachLines& each);

/// An operator's hold on the named tokens and the sessions. Its calls block, and throw Error.
class CatalogSession {
 public:
  /// Waits for a current copy.
  CatalogSession(SystemEnv& env, const Cluster& cluster);

  const Catalog& copy() const { return catalog_.copy(); }

  /// Makes the change, with `what` as its line of the audit trail.
  void change(wire::CatalogChange change, const std::string& what);

  void read_trail(const EachLines& each) { read_audit_trail(env_, cluster_, each); }

 private:
  SystemEnv& env_;
  Cluster cluster_;
  CatalogClient catalog_;
};

/// Writes into the audit trail, if the cluster has one, that an operator asked to do `what`, and
/// then calls `act`. That may be what mends the log, so a line that cannot come before it comes
/// after.
void audit_and_do(const std::string& cluster_file, const std::string& what,
                  const std::function<void()>& act);

/// Audits a restore of the main log, and returns what the operator has to know of revocations.
std::string note_restore(SystemEnv& env, const Cluster& cluster);

}  // namespace comove::cli
