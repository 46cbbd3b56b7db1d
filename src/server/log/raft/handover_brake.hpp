#pragma once

#include <optional>

#include "log/raft/slowness.hpp"

namespace comove::log {

/// Keeps the lead from going round when it is leading that makes a replica slow.
///
/// A leader that hands over for slowness tells all replicas how slow it was. Its successors then
/// stay, unless they are far slower still. That ends once the leader has been well for a while, or
/// if the old one stays slow as a follower, since leading was then not the cause.
class HandoverBrake {
 public:
  HandoverBrake(Env& env, const Slowness& slowness) : env_(env), slowness_(slowness) {}

  bool holds() const;
  /// The leader is slow, or new, and so has yet to be well for a while.
  void prolong() { prolonged_at_ = env_.now(); }

  /// Notes a hand-over of this replica's, and returns what to tell the others.
  wire::LogSlowLead apply();
  void hear(std::optional<std::size_t> peer, const wire::LogSlowLead& lead);

  /// For the leader. Returns true, once, when the brake has come off.
  bool release_if_due();

 private:
  Env& env_;
  const Slowness& slowness_;
  /// Set while the brake is on.
  std::optional<Duration> slowest_;
  Instant applied_at_{};
  Instant prolonged_at_{};
  /// Who handed over, until it has been looked at as a follower.
  std::optional<std::size_t> suspect_;
};

}  // namespace comove::log
