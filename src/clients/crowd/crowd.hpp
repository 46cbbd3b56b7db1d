#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "crowd/tally.hpp"

/// The load tool: a crowd of real screens that time what they receive.
namespace comove::crowd {

struct Options {
  std::size_t screens = 200;
  /// Publishers that each screen listens to at once.
  std::size_t links = 1;
  std::size_t threads = 1;
  /// The versions that close during the warm-up, while screens connect, are not measured.
  std::chrono::seconds warm_up{2};
  std::chrono::seconds duration{30};
  /// The screens take these in turn. An empty one is the cluster's first.
  std::vector<std::string> views{""};
  /// The name of the only publisher to use. Empty spreads the screens over all.
  std::string publisher;
  /// Where to write a line for each message received. Empty for nowhere.
  std::filesystem::path record;
  /// Time arrivals on this machine's clock, and not on the gateways'.
  bool local_clock = false;
  /// Ask for full lists of members, and not for the lean stream.
  bool whole = false;
  /// Take each result only once its graph is known, and not groups first.
  bool waits_for_graph = false;
};

struct Outcome {
  Tally tally;
  /// How far an arrival time may be from cluster time, at the worst.
  Duration clock_error{};
};

/// Blocks until the last measured version has arrived or is overdue. Throws Error if a publisher
/// refuses the request, the clock cannot be had, or a signal interrupts the run.
Outcome run(const Cluster& cluster, const Options& options);

}  // namespace comove::crowd
