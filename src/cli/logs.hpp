#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "comove/archive.pb.h"
#include "monitoring/survey.hpp"
#include "system/system_env.hpp"

/// The main log says which sites there are, and a cluster file only where to call them.
namespace comove::cli {

/// The cluster as seen from each log of the file, the main one first.
std::vector<Cluster> logs_of(const Cluster& cluster);

/// "main log" or "site NAME".
std::string name_log(const std::string& site);

/// Says which of the main log's sites the file lacks. Empty if it has them all.
std::string describe_unlisted(const Cluster& cluster,
                              const google::protobuf::RepeatedPtrField<std::string>& sites);
/// The same, by the report of the gateway that leads.
std::string describe_unlisted(const Cluster& cluster, const std::vector<NodeReport>& reports);

/// As logs_of(), without the sites that the `main` log calls gone. Throws Error if the file lacks
/// any other that it knows.
std::vector<Cluster> live_logs(const Cluster& cluster, const wire::Summary& main);
/// The same, by what the main log says now, and without the sites_beside_drill(). Blocks.
std::vector<Cluster> live_logs(SystemEnv& env, const Cluster& cluster);

/// If the main log is a drill: those of the file's sites that have not linked to it, and so are the
/// real cluster's. It warns of each. Blocks.
std::set<std::string> sites_beside_drill(Cluster cluster);

/// Which log the gateways keep. Blocks, throws Error, and needs the node token.
wire::Lineage read_lineage(SystemEnv& env, const Cluster& log);

/// The feed lines that belong to a running log, in order. Blocks, and throws Error.
std::vector<std::string> read_lines(SystemEnv& env, const Cluster& log, Duration patience);

}  // namespace comove::cli
