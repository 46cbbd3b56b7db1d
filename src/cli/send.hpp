#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <span>
#include <stop_token>
#include <string>

#include "base/quote_source.hpp"
#include "cluster/cluster.hpp"
#include "feeding/pacer.hpp"

namespace comove::cli {

/// What `gen` and `feed` have in common.
struct SendFlags {
  std::string cluster;
  std::string line;
  std::string twin;
  bool json = false;

  /// Returns the --cluster option.
  CLI::Option* add_to(CLI::App& command);

  std::string line_name() const { return line.empty() ? FeedOptions{}.line : line; }
};

/// What sends one line: a call that blocks until the line has ended, and the totals that it keeps.
struct Sender {
  const feeding::Tally& tally;
  std::function<void(const std::stop_token&)> run;
};

/// Runs the senders side by side, and stops all of them if one fails. Otherwise as the next.
void run_senders(std::span<const Sender> senders, bool json);

/// Sends `source` until it ends or SIGINT or SIGTERM comes, and prints the totals, also on failure.
/// Throws Error unless all that was sent has been stored.
void send_to_cluster(const SendFlags& flags, const Cluster& cluster, QuoteSource& source,
                     const feeding::Schedule& schedule);

}  // namespace comove::cli
