#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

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
  /// Waits for a current copy of the entries that start with these.
  CatalogSession(SystemEnv& env, const Cluster& cluster, std::vector<std::string> prefixes);

  const Catalog& copy() const { return catalog_.copy(); }

  /// Makes the change, and then writes `what` into the audit trail.
  void change(const wire::CatalogChange& change, const std::string& what);

  void read_trail(const EachLines& each) { read_audit_trail(env_, cluster_, each); }

 private:
  SystemEnv& env_;
  Cluster cluster_;
  CatalogClient catalog_;
};

/// Writes a change that an operator has made into the audit trail, if the cluster has one.
void audit_change(SystemEnv& env, const Cluster& cluster, const std::string& what);

}  // namespace comove::cli
