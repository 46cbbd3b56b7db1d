#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove {

/// A file with sites says the second, so that no earlier client takes their gateways for its own.
inline constexpr int kClusterFormat = 1;
inline constexpr int kClusterFormatWithSites = 2;
inline constexpr std::size_t kMaxNodes = 20'000;

/// Throws Error, with the likely file, if a folder was given in place of a cluster file.
void refuse_folder(const std::filesystem::path& path);

/// Reads a cluster file and the files that it names, which are relative to its folder. Throws
/// Error with the file, line and cause.
///
/// A secret that is absent or unreadable is left empty, so clients share the nodes' cluster file
/// and are given only the authority and their own token.
Cluster load_cluster(const std::filesystem::path& path);

/// The same, as if the file at `path` held `text`.
Cluster parse_cluster(const std::string& text, const std::filesystem::path& path);

/// Throws Error unless a node could run with what load_cluster() was able to read.
void require_node_credentials(const Cluster& cluster);

/// The [settings] and [[views]] tables.
std::string format_settings(const wire::Settings& settings);

/// The [tuning] table, with one key on each line.
std::string format_tuning(const Tuning& tuning);

/// One [[sites]] table, after an empty line.
std::string format_site(const Site& site);

/// The [[nodes]] tables, each after an empty line.
std::string format_nodes(const std::vector<NodeSpec>& nodes);

/// The text of the cluster file. Names are not stored: the nodes of a role are ROLE-1, ROLE-2 and
/// so on, in file order.
std::string format_cluster(const Cluster& cluster);

/// Writes the cluster file, and beside it the credentials and the names file, if any. The cluster
/// file comes last and appears whole or not at all.
void save_cluster(const Cluster& cluster, const std::filesystem::path& path);

/// As save_cluster(), but throws Error rather than replace another cluster's file or credentials.
void save_new_cluster(const Cluster& cluster, const std::filesystem::path& path);

}  // namespace comove
