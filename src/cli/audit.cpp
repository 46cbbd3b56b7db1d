#include <memory>
#include <set>
#include <string>

#include "base/error.hpp"
#include "catalog/audit.hpp"
#include "cli/commands.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "comove/catalog.pb.h"

namespace comove::cli {
namespace {

void run(const std::string& cluster_file) {
  const Cluster cluster = load_cluster(cluster_file);
  if (!cluster.credentials.secured()) {
    throw Error("this cluster is open to everyone on its machine, so it has no audit trail");
  }
  SystemEnv env(cluster.credentials);
  Archive archive(env, cluster, "audit");
  // A node that could not tell whether its lines were stored has sent them again.
  std::set<std::string> printed;
  const auto print = [&](wire::Record& record) {
    wire::CatalogChange change;
    if (!change.ParseFromString(record.catalog())) throw Error("a gateway sent a malformed record");
    for (const wire::CatalogEntry& entry : change.writes()) {
      if (entry.key().starts_with(kAuditPrefix) && printed.insert(entry.key()).second) {
        fmt::print("{}", entry.value());
      }
    }
  };
  await_query(env,
              [&](Archive::Done done) { return archive.catalog_changes(print, std::move(done)); });
}

}  // namespace

void add_audit(CLI::App& app) {
  const auto cluster = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "audit", "Print the sign-ins, refusals, changes and exports, as JSON lines");
  command.add_option("--cluster", *cluster, "The cluster file")->required();
  command.callback([cluster] { run(*cluster); });
}

}  // namespace comove::cli
