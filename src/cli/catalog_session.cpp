#include "cli/catalog_session.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <vector>

#include "base/error.hpp"
#include "client/blocking.hpp"
#include "users/audit_trail.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"
#include "users/trail_reader.hpp"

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

}  // namespace

CatalogSession::CatalogSession(SystemEnv& env, const Cluster& cluster)
    : env_(env),
      cluster_(with_node_token(cluster)),
      catalog_(env, cluster_, kName, {users::kTokenPrefix}, {}),
      clock_(env, cluster_.addresses(RoleKind::kGateway),
             cluster_.hello(kName, wire::Hello::CLOCK)) {
  const auto is_current = [this] { return catalog_.confirmed_at() && clock_.earliest(); };
  const Handle asking = catalog_.confirm([](bool) {});
  const Handle waiting = env.every(1ms, [&, until = env.now() + CatalogClient::kPatience] {
    if (is_current() || env.now() > until) env.stop();
  });
  env.run();
  if (!is_current()) throw Error("most gateways do not answer; `comove status` says why");
}

void CatalogSession::change(wire::CatalogChange change, const std::string& what) {
  const users::Caller who{.name = std::string(users::kNodeFile)};
  users::attach_audit(env_, change, {now(), kName, who, users::Event::kChange, what});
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

std::vector<std::string> read_audit_trail(SystemEnv& env, const Cluster& cluster) {
  Archive archive(env, cluster, "audit");
  users::TrailReader trail;
  const auto take = [&](wire::Record& record) { trail.take(record); };
  await_query(env,
              [&](Archive::Done done) { return archive.catalog_changes(take, std::move(done)); });
  for (const std::string& gap : trail.gaps()) spdlog::warn("{}", gap);
  return std::move(trail).lines();
}

void audit_change(SystemEnv& env, const Cluster& cluster, const std::string& what) {
  if (!cluster.credentials.secured()) return;
  try {
    CatalogSession(env, cluster).change({}, what);
  } catch (const Error&) {
    spdlog::warn("this change may be missing from the audit trail");
  }
}

std::string note_restore(SystemEnv& env, const Cluster& cluster) {
  audit_change(env, cluster, "restored the log, so the trail may lack the lines just before this");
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
