#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "client/feed_client.hpp"
#include "sim/cluster/history.hpp"
#include "sim/cluster/market.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

/// One run of one of a line's two twins, as LossyTwins describes them. If the run fails, the
/// producer exits, as a real one would.
class LossyTwin {
 public:
  LossyTwin(World& world, Machine& machine, const Cluster& cluster, History& history,
            const std::string& name, const LossyTwins& plan, bool is_slow);

 private:
  std::size_t first_place(const History& history) const;
  void note_acked(History& history, std::uint64_t through);
  bool has_arrived(std::size_t place) const;
  void tick();

  World& world_;
  const Source& source_;
  LossyTwins plan_;
  TwinRun& run_;
  std::size_t next_;
  FeedClient client_;
  Handle ticker_;
};

}  // namespace comove::sim
