#pragma once

#include <cstddef>
#include <map>

#include "log/raft/peer_health.hpp"
#include "log/raft/shipper.hpp"

namespace comove::log {

/// Halves what a leader sends while it takes so much that sending is costly, or while its entries
/// queue on their way out, as the results of thousands of views do. Its two quickest followers then
/// each pass them on to one of the other two, whose Sorter puts them in order. A majority so has
/// them no later than by the direct way.
///
/// A slow carrier holds up its passenger too, so this is not done otherwise. See
/// journal/entries-passed-on.md.
class Dispatcher {
 public:
  Dispatcher(Env& env, const Config& config, const PeerHealth& health)
      : env_(env), config_(config), health_(health) {}

  /// Sends what is best passed on. The shippers are left to send the rest themselves.
  void pump(std::map<std::size_t, Shipper>& shippers, std::size_t bytes_per_s);

 private:
  bool are_neighbours(std::size_t one, std::size_t other) const;

  Env& env_;
  const Config& config_;
  const PeerHealth& health_;
  Instant rests_until_{};
};

}  // namespace comove::log
