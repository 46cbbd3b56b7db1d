#pragma once

#include <optional>

#include "log/raft/peer_health.hpp"

namespace comove::log {

/// Spaces out the hand-overs that slowness causes, since on an overloaded machine it is leading
/// that makes a replica slow. Each is announced to all replicas, so the spacing is the cluster's:
/// it doubles while successors turn out slow too, and shrinks once they last. It is dropped if a
/// leader stays slow as a follower, since leading was then not the cause.
class HandoverBrake {
 public:
  static constexpr Duration kMinSpacing = 1s;

  HandoverBrake(Env& env, const PeerHealth& health) : env_(env), health_(health) {}

  /// A leader that is far slower than all those before it need wait only for kMinSpacing.
  bool holds() const;

  /// Notes a hand-over of this replica's, and returns what to tell the others.
  wire::LogSlowLead apply();
  void hear(std::size_t peer, const wire::LogSlowLead& lead);

  /// For the leader. Drops the spacing if the last hand-over has proved right, and then returns
  /// true, once.
  bool release_if_vindicated();

 private:
  void note(const wire::LogSlowLead& lead);

  Env& env_;
  const PeerHealth& health_;
  std::optional<Instant> applied_at_;
  Duration spacing_{};
  Duration slowest_{};
  /// Who handed over last, until it has been looked at as a follower.
  std::optional<std::size_t> suspect_;
};

}  // namespace comove::log
