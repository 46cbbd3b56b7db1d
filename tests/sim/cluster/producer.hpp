#pragma once

#include <string>

#include "client/feed_client.hpp"
#include "sim/cluster/history.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

/// One run of one of `lines` feed lines, which share the market and stamp quotes from their clocks.
/// Some of its quotes are unusable, late, far ahead or tied in time.
class Producer {
 public:
  Producer(World& world, Env& env, const Cluster& cluster, History& history, int line, int lines);

 private:
  void tick();
  void send(int instrument, UnixNanos time);

  World& world_;
  Env& env_;
  Run& run_;
  int line_;
  int lines_;
  FeedClient client_;
  Handle ticker_;
};

}  // namespace comove::sim
