#include "cli/catalog_session.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>
#include <vector>

#include "base/error.hpp"
#include "catalog/audit.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "users/audit_trail.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"

namespace comove::cli {
namespace {

constexpr std::string_view kName = "command";
constexpr std::string_view kUnwritten = "this change may be missing from the audit trail";

Cluster with_node_token(const Cluster& cluster) {
  if (!cluster.credentials.secured()) {
    throw Error(
        "this cluster is open to everyone on its machine; `comove plan --secure` makes one "
        "that has users");
  }
  if (cluster.credentials.node_token.empty()) throw Error("this needs the cluster's node token");
  return cluster;
}

users::Caller the_operator() { return {.name = std::string(users::kNodeFile)}; }

/// Returns false if the cluster has an audit trail, and that may lack the line.
bool write_line(SystemEnv& env, const Cluster& cluster, const std::string& what) {
  if (!cluster.credentials.secured()) return true;
  CatalogClient catalog(env, cluster, kName, {users::kTokenPrefix}, {});
  users::AuditTrail trail(env, catalog, std::string(kName), [&] { return env.wall_clock(); });
  bool is_written = false;
  trail.record(the_operator(), users::Event::kChange, what, [&](bool is_logged) {
    is_written = is_logged;
    env.stop();
  });
  env.run();
  return is_written;
}

}  // namespace

CatalogSession::CatalogSession(SystemEnv& env, const Cluster& cluster)
    : env_(env),
      cluster_(with_node_token(cluster)),
      catalog_(env, cluster_, kName, {users::kTokenPrefix}, {}) {
  bool is_current = false;
  const Handle asking = catalog_.confirm([&](bool confirmed) {
    is_current = confirmed;
    env.stop();
  });
  env.run();
  if (!is_current) throw Error("most gateways do not answer; `comove status` says why");
}

void CatalogSession::change(wire::CatalogChange change, const std::string& what) {
  users::AuditTrail(env_, catalog_, std::string(kName), [this] {
    return env_.wall_clock();
  }).attach(change, the_operator(), users::Event::kChange, what);
  auto verdict = wire::CatalogOutcome::UNKNOWN;
  const Handle changing = catalog_.change(change, [&](const wire::CatalogOutcome& outcome) {
    verdict = outcome.verdict();
    env_.stop();
  });
  env_.run();
  switch (verdict) {
    case wire::CatalogOutcome::MADE:
      return;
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

void audit_and_do(const std::string& cluster_file, const std::string& what,
                  const std::function<void()>& act) {
  const auto write = [&] {
    const Cluster cluster = load_cluster(cluster_file);
    SystemEnv env(cluster.credentials);
    return write_line(env, cluster, "asked to " + what);
  };
  const bool is_written = write();
  act();
  if (!is_written && !write()) spdlog::warn(kUnwritten);
}

std::string note_restore(SystemEnv& env, const Cluster& cluster) {
  if (!write_line(env, cluster,
                  "restored the log, so the trail may lack the lines just before this")) {
    spdlog::warn(kUnwritten);
  }
  std::string tokens = "those that `comove tokens` lists";
  try {
    const CatalogSession session(env, cluster);
    std::vector<std::string> names;
    for (const auto& holder : users::named_tokens(session.copy(), env.wall_clock())) {
      names.push_back(holder.token);
    }
    tokens = names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
  } catch (const Error& error) {
    spdlog::warn("cannot list the named tokens: {}", error.what());
  }
  return fmt::format(
      "Any revocation or sign-out that came after the log's last entry is undone. Named tokens "
      "that may have been revoked, and now hold: {}. Revoke those again, and end every session "
      "with `comove tokens revoke --all-sessions`. Views too are shared as they were then, even "
      "if they have been deleted since: ask their owners to check.",
      tokens);
}

}  // namespace comove::cli
