#pragma once

#include <string>

#include "client/catalog_client.hpp"
#include "system/system_env.hpp"
#include "users/audit_trail.hpp"

namespace comove::cli {

/// An operator's hold on the named tokens and the sessions. Its calls block, and throw Error.
class CatalogSession {
 public:
  /// Waits for a current copy.
  CatalogSession(SystemEnv& env, const Cluster& cluster);

  const Catalog& copy() const { return catalog_.copy(); }

  /// Makes the change, and then writes `what` into the audit trail.
  void change(const wire::CatalogChange& change, const std::string& what);

 private:
  SystemEnv& env_;
  CatalogClient catalog_;
  users::AuditTrail trail_;
};

/// What an operator has to know of tokens and sessions once the main log has been restored.
std::string describe_undone_revocations(SystemEnv& env, const Cluster& cluster);

}  // namespace comove::cli
