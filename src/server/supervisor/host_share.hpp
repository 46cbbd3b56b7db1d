#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "supervisor/supervisor.hpp"

namespace comove {

/// A command that runs this executable.
std::vector<std::string> own_command(std::vector<std::string> arguments);

/// Makes the folder, and keeps any other `up` from running `host` in it until this process ends.
/// Throws Error if one is running.
void lock_share(const std::filesystem::path& data, const std::string& host);

/// Whether an `up` is running `host` in that folder.
bool is_share_locked(const std::filesystem::path& data, const std::string& host);

/// Records, beside the cluster file, where `up --only` keeps a site's gateways on `host`. Throws
/// Error if it cannot, unless an `up` of the whole host has the same `data`.
void note_run_apart(const std::filesystem::path& cluster_file, const std::filesystem::path& data,
                    const std::string& host, const std::string& site);

/// Whether an `up` of the whole host, in `data`, must leave that site alone: it is running, another
/// user runs it, or its gateways would start on other folders than their own.
bool is_run_apart(const std::filesystem::path& cluster_file, const std::filesystem::path& data,
                  const std::string& host, const std::string& site);

/// The nodes on `host`. Throws Error if there are none.
std::vector<NodeSpec> nodes_on(const Cluster& cluster, const std::string& host);

/// Throws Error, naming the node, unless this machine can listen on all of their addresses.
void require_free_ports(const std::vector<NodeSpec>& nodes);

/// A `comove node` for each, with its data in data/NAME. They stop from stage 1 up, against the
/// flow of data, so that the gateways go last.
std::vector<Supervisor::Program> node_programs(const std::vector<NodeSpec>& nodes,
                                               const std::filesystem::path& cluster_file,
                                               const std::filesystem::path& data);

}  // namespace comove
