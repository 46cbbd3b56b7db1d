#include <memory>
#include <string>

#include "base/error.hpp"
#include "cli/catalog_session.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"

namespace comove::cli {
namespace {

void run(const std::string& cluster_file) {
  const Cluster cluster = load_cluster(cluster_file);
  if (!cluster.credentials.secured()) {
    throw Error("this cluster is open to everyone on its machine, so it has no audit trail");
  }
  SystemEnv env(cluster.credentials);
  for (const std::string& line : read_audit_trail(env, cluster)) fmt::print("{}\n", line);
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
