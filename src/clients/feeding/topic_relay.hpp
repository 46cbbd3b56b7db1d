#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "cluster/cluster.hpp"
#include "feeding/tally.hpp"
#include "files/read_options.hpp"
#include "kafka/topic.hpp"

namespace comove::feeding {

struct RelayOptions {
  kafka::Place place;
  ReadOptions read;
  /// Partition N feeds the line LINE-N. Empty for the topic's name.
  std::string line;
  /// As FeedOptions::twin.
  std::string twin;
  /// Quotes up to this time are left out, by later runs too.
  std::optional<UnixNanos> after;
  bool skips_lost = false;

  std::string line_of(std::int32_t partition) const;
};

/// Stores each message of a Kafka topic once, until it is stopped. Each partition has a feed line,
/// whose cursor is its offset. So the gateways close windows for partitions as for any lines.
///
/// The lines are left open, since the topic goes on, and results must say that they lack it.
void relay_topic(const Cluster& cluster, const RelayOptions& options, Tally& tally,
                 const std::stop_token& stop);

}  // namespace comove::feeding
