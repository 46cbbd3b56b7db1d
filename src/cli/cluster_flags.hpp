#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove::cli {

/// What `up` and `plan` can set in a new cluster file, apart from its nodes.
struct ClusterFlags {
  std::optional<std::string> threshold;
  std::optional<std::uint32_t> step_s;
  std::optional<std::uint32_t> window;
  std::optional<std::uint32_t> min_moves;
  std::optional<std::uint32_t> horizon;
  std::optional<bool> trading_time;
  std::vector<std::string> views;
  std::vector<std::string> lines;
  std::optional<std::string> names;
  std::vector<std::string> sites;

  void add_to(CLI::App& group);
  /// For the commands that lay a cluster out.
  void add_sites_to(CLI::App& group);

  /// Changes only what was given. Throws Error if that leaves the settings invalid.
  void apply_to(Cluster& cluster) const;
};

/// A cluster with a fresh id, the default settings and no nodes.
Cluster new_cluster();

}  // namespace comove::cli
