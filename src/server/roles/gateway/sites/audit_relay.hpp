#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/catalog_client.hpp"
#include "roles/gateway/leader.hpp"

namespace comove {

/// The audit trail is in the main log, which a site must do without at times. So a site's log keeps
/// the lines of its own changes as entries, and its leader passes them on.
class AuditRelay {
 public:
  /// The references outlive this. `node` is this gateway's name.
  AuditRelay(Env& env, const Cluster& cluster, std::string node)
      : env_(env), cluster_(cluster), node_(std::move(node)) {}

  /// Makes entries of the lines in a change to a site's catalog.
  static void keep_lines(wire::CatalogChange& change);

  void poll(const Catalog& committed, Leader& leader);

 private:
  void forget_sent(Leader& leader);

  Env& env_;
  const Cluster& cluster_;
  std::string node_;
  /// Only while there are lines.
  std::optional<CatalogClient> main_;
  Handle sending_;
  /// The keys of those that the main log has.
  std::vector<std::string> sent_;
};

}  // namespace comove
