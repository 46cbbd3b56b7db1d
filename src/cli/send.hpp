#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/quote_source.hpp"
#include "cluster/cluster.hpp"
#include "feeding/pacer.hpp"

namespace comove::cli {

/// What `gen` and `feed` have in common.
struct SendFlags {
  std::string cluster;
  std::string line;
  bool json = false;

  /// Returns the --cluster option.
  CLI::Option* add_to(CLI::App& command);
};

/// Sends `source` until it ends or SIGINT or SIGTERM comes, and prints the totals, also on failure.
/// Throws Error unless all that was sent has been stored.
void send_to_cluster(const SendFlags& flags, const Cluster& cluster, QuoteSource& source,
                     const feeding::Schedule& schedule);

}  // namespace comove::cli
