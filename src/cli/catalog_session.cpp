#include "cli/catalog_session.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <functional>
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
constexpr Duration kMaxClockDoubt = 1min;

bool run_until(SystemEnv& env, const std::function<bool()>& holds) {
  const Handle waiting = env.every(1ms, [&, until = env.now() + CatalogClient::kPatience] {
    if (holds() || env.now() > until) env.stop();
  });
  env.run();
  return holds();
}

Cluster with_node_token(const Cluster& cluster) {
  if (cluster.credentials.secured() && cluster.credentials.node_token.empty()) {
    throw Error("this needs the cluster's node token");
  }
  return cluster;
}

}  // namespace

CatalogSession::CatalogSession(SystemEnv& env, const Cluster& cluster,
                               std::vector<std::string> prefixes)
    : env_(env),
      cluster_(with_node_token(cluster)),
      catalog_(env, cluster_, kName, std::move(prefixes), {}),
      clock_(env, cluster_.addresses(RoleKind::kGateway), cluster_.hello(kName, wire::Hello::CLOCK),
             ClusterClock::Evidence::kAlsoGatewaysWord) {
  catch_up();
}

void CatalogSession::catch_up() {
  bool is_confirmed = false;
  const Handle asking = catalog_.confirm([&](bool confirmed) { is_confirmed = confirmed; });
  if (run_until(env_, [&] { return is_confirmed && clock_.earliest(); })) return;
  throw Error("most gateways{} do not answer; `comove status` says why",
              cluster_.site.empty() ? "" : " of site " + cluster_.site);
}

UnixNanos CatalogSession::await_time() {
  if (run_until(env_, [this] { return latest() - now() < kMaxClockDoubt; })) return now();
  throw Error("the clocks of the gateways that answer are {} s apart; set them, or start the rest",
              (latest() - now()) / 1s);
}

void CatalogSession::change(wire::CatalogChange change, const std::string& what) {
  if (!try_change(std::move(change), what))
    throw Error("that was changed meanwhile; run this again");
}

void CatalogSession::audit_in(wire::CatalogChange& change, const std::string& what) {
  if (!cluster_.credentials.secured()) return;
  const users::Caller who{.name = std::string(users::kNodeFile)};
  users::attach_audit(env_, change, {clock_.likeliest(), kName, who, users::Event::kChange, what});
}

bool CatalogSession::try_change(wire::CatalogChange change, const std::string& what) {
  audit_in(change, what);
  auto verdict = wire::CatalogOutcome::UNKNOWN;
  const Handle changing = catalog_.change(change, [&](const wire::CatalogOutcome& outcome) {
    verdict = outcome.verdict();
    env_.stop();
  });
  env_.run();
  switch (verdict) {
    case wire::CatalogOutcome::MADE:
      return true;
    case wire::CatalogOutcome::CONFLICT:
      return false;
    case wire::CatalogOutcome::FULL:
      throw Error("the catalog has no room for this; delete some of its kind");
    case wire::CatalogOutcome::TOO_LARGE:
      throw Error("a change to the catalog has at most {} bytes", Catalog::kMaxChangeBytes);
    default:
      throw Error("the gateways did not confirm this, so it may or may not have been done");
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
    CatalogSession(env, cluster, {users::kTokenPrefix}).change({}, what);
  } catch (const Error&) {
    spdlog::warn("this change may be missing from the audit trail");
  }
}

}  // namespace comove::cli
