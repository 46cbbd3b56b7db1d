#include "cli/catalog_session.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <vector>

#include "base/error.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "users/audit_trail.hpp"
#include "users/entries.hpp"
#include "users/keyring.hpp"
#include "users/trail_reader.hpp"

namespace comove::cli {
namespace {

constexpr std::string_view kName = "command";
<<<<<<< HEAD
constexpr Duration kMaxClockDoubt = 1min;

bool run_until(SystemEnv& env, const std::function<bool()>& holds) {
  const Handle waiting = env.every(1ms, [&, until = env.now() + CatalogClient::kPatience] {
    if (holds() || env.now() > until) env.stop();
  });
  env.run();
  return holds();
}
=======
constexpr std::string_view kUnwritten = "this change may be missing from the audit trail";
>>>>>>> 3830b589 (Shelve books, alerts, Kafka, the archive, search and rolling upgrades)

Cluster with_node_token(const Cluster& cluster) {
  if (!cluster.credentials.secured()) {
    throw Error(
        "this cluster is open to everyone on its machine; `comove plan --secure` makes one "
        "that has users");
  }
  if (cluster.credentials.node_token.empty()) throw Error("this needs the cluster's node token");
  return cluster;
}

<<<<<<< HEAD
=======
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

>>>>>>> 3830b589 (Shelve books, alerts, Kafka, the archive, search and rolling upgrades)
}  // namespace

CatalogSession::CatalogSession(SystemEnv& env, const Cluster& cluster,
                               std::vector<std::string> prefixes)
    : env_(env),
      cluster_(with_node_token(cluster)),
      catalog_(env, cluster_, kName, std::move(prefixes), {}),
      clock_(env, cluster_.addresses(RoleKind::kGateway), cluster_.hello(kName, wire::Hello::CLOCK),
             ClusterClock::Evidence::kAlsoGatewaysWord) {
  const auto is_current = [this] { return catalog_.confirmed_at() && clock_.earliest(); };
  const Handle asking = catalog_.confirm([](bool) {});
  if (!run_until(env, is_current)) {
    throw Error("most gateways do not answer; `comove status` says why");
  }
}

<<<<<<< HEAD
UnixNanos CatalogSession::await_time() {
  if (run_until(env_, [this] { return latest() - now() < kMaxClockDoubt; })) return now();
  throw Error("the clocks of the gateways that answer are {} s apart; set them, or start the rest",
              (latest() - now()) / 1s);
}

void CatalogSession::change(wire::CatalogChange change, const std::string& what) {
  const users::Caller who{.name = std::string(users::kNodeFile)};
  users::attach_audit(env_, change, {clock_.likeliest(), kName, who, users::Event::kChange, what});
=======
void CatalogSession::change(wire::CatalogChange change, const std::string& what) {
  users::AuditTrail(env_, catalog_, std::string(kName), [this] {
    return env_.wall_clock();
  }).attach(change, the_operator(), users::Event::kChange, what);
>>>>>>> 3830b589 (Shelve books, alerts, Kafka, the archive, search and rolling upgrades)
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

<<<<<<< HEAD
void audit_change(SystemEnv& env, const Cluster& cluster, const std::string& what) {
  if (!cluster.credentials.secured()) return;
=======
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
>>>>>>> 3830b589 (Shelve books, alerts, Kafka, the archive, search and rolling upgrades)
  try {
    CatalogSession(env, cluster, {users::kTokenPrefix}).change({}, what);
  } catch (const Error&) {
    spdlog::warn("this change may be missing from the audit trail");
  }
}

}  // namespace comove::cli
