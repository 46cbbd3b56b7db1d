#include "cli/catalog_session.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>
#include <vector>

#include "base/error.hpp"
#include "catalog/audit.hpp"
#include "client/blocking.hpp"
#include "users/audit_trail.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"

namespace comove::cli {
namespace {

constexpr std::string_view kName = "command";

Cluster with_node_token(const Cluster& cluster) {
  if (!cluster.credentials.secured()) {
    throw Error(
        "this cluster is open to everyone on its machine; `comove plan --secure` makes one "
        "that has users");
  }
  if (cluster.credentials.node_token.empty()) throw Error("this needs the cluster's node token");
  return cluster;
}

void record(SystemEnv& env, CatalogClient& catalog, const std::string& what) {
  users::AuditTrail trail(env, catalog, std::string(kName));
  trail.record({.name = std::string(users::kNodeFile)}, users::Event::kChange, what,
               [&](bool is_logged) {
                 if (!is_logged) spdlog::warn("this change may be missing from the audit trail");
                 env.stop();
               });
  env.run();
}

}  // namespace

CatalogSession::CatalogSession(SystemEnv& env, const Cluster& cluster,
                               std::vector<std::string> prefixes)
    : env_(env),
      cluster_(with_node_token(cluster)),
      catalog_(env, cluster_, kName, std::move(prefixes), {}) {
  bool is_current = false;
  const Handle asking = catalog_.confirm([&](bool confirmed) {
    is_current = confirmed;
    env.stop();
  });
  env.run();
  if (!is_current) throw Error("most gateways do not answer; `comove status` says why");
}

void CatalogSession::change(const wire::CatalogChange& change, const std::string& what) {
  auto verdict = wire::CatalogOutcome::UNKNOWN;
  const Handle changing = catalog_.change(change, [&](const wire::CatalogOutcome& outcome) {
    verdict = outcome.verdict();
    env_.stop();
  });
  env_.run();
  switch (verdict) {
    case wire::CatalogOutcome::MADE:
      return record(env_, catalog_, what);
    case wire::CatalogOutcome::CONFLICT:
      throw Error("the tokens were changed meanwhile; run this again");
    case wire::CatalogOutcome::FULL:
      throw Error("the catalog is full; delete some views or tokens");
    default:
      throw Error("the gateways did not confirm this; `comove tokens` shows whether it was done");
  }
}

void read_audit_trail(SystemEnv& env, const Cluster& cluster, const EachLines& each) {
  Archive archive(env, cluster, "audit");
  // A node that could not tell whether its lines were stored has sent them again.
  std::set<std::string> seen;
  const auto take = [&](wire::Record& record) {
    wire::CatalogChange change;
    if (!change.ParseFromString(record.catalog())) throw Error("a gateway sent a malformed record");
    for (const wire::CatalogEntry& entry : change.writes()) {
      if (entry.key().starts_with(kAuditPrefix) && seen.insert(entry.key()).second) {
        each(entry.value());
      }
    }
  };
  await_query(env,
              [&](Archive::Done done) { return archive.catalog_changes(take, std::move(done)); });
}

void audit_change(SystemEnv& env, const Cluster& cluster, const std::string& what) {
  if (!cluster.credentials.secured()) return;
  CatalogClient catalog(env, cluster, kName, {users::kTokenPrefix}, {});
  record(env, catalog, what);
}

}  // namespace comove::cli
