// A cluster file that loads is written and read back as the same cluster.

#include "cluster/cluster_file.hpp"

#include "fuzz/support/input.hpp"

namespace comove::fuzz {

void run(Input& input) {
  const std::string text = input.ConsumeRemainingBytesAsString();
  // The file names other files, which must stay inside the scratch folder.
  if (text.find_first_of("/\\") != std::string::npos) return;
  const Cluster cluster = load_cluster(scratch_file("cluster.toml", text));
  if (!cluster.names_csv.empty() || cluster.nodes.size() > 200) return;
  const Cluster copy = must_succeed(
      [&] { return load_cluster(scratch_file("cluster.toml", format_cluster(cluster))); });
  invariant(copy.nodes == cluster.nodes && format_cluster(copy) == format_cluster(cluster),
            "a cluster reads back as it was written");
}

}  // namespace comove::fuzz
