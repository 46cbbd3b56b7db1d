#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "client/feed_client.hpp"
#include "sim/cluster/history.hpp"
#include "sim/cluster/market.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

/// One run of a producer that passes on a Source as it arrives, and vouches for no time. Its cursor
/// is the number of quotes taken from the source, and it begins where the stored one points. If the
/// run fails, the producer exits, as a real one would.
class ResumingProducer {
 public:
  ResumingProducer(World& world, Machine& machine, const Cluster& cluster, History& history,
                   const std::string& name, const RoughLine& line);

 private:
  void on_acked(std::uint64_t through);
  void tick();

  World& world_;
  History& history_;
  Source& source_;
  /// How many tails the log had lost when this run began. A later loss voids its receipts.
  std::size_t losses_;
  /// Quotes in one tick. A backlog takes a while to read, while a file outruns the farm.
  std::size_t most_at_once_;
  /// A twin begins a little before the cursor, and its numbers leave gaps.
  bool is_twin_;
  /// Only a single gateway clears cursors after a loss. A producer without one then waits.
  bool awaits_operator_;
  bool live_;
  /// Where this run began in the source. Not known until the line is open.
  std::optional<std::size_t> first_;
  FeedClient client_;
  Handle ticker_;
};

}  // namespace comove::sim
