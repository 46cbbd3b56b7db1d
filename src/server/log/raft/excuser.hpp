#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "log/raft/peer_health.hpp"
#include "log/raft/pledges.hpp"

namespace comove::log {

/// Decides when this replica does without the other voters, by a pledge to the two that are left
/// with it. A voter is *sound* if it answers, is past the gate, and can store entries.
///
/// - It pledges if it has found just three sound for a while, and so have the other two.
/// - It withdraws as soon as it, or one of the two, finds a fourth sound.
/// - It also withdraws if one of the three cannot store for a while, and another can that is still
///   catching up.
/// - It does neither while it asks for a floor, since its pledge may be its only way to get one.
///
/// So a pledge holds the log up only if this replica loses both of the two before it has learnt
/// that others are back. No rule can avoid that wait, and still let one of three restart
/// (journal/pledges.md). tests/model/progress.pml checks these.
class Excuser {
 public:
  /// The references outlive this.
  Excuser(Env& env, const Config& config, const Membership& members, const PeerHealth& health,
          Pledges& pledges);

  /// `stores` and `is_gated` are as in this replica's answers. `is_asking` says that it has no
  /// floor yet. `next_round` is that of its next poll.
  void review(bool stores, bool is_gated, bool is_asking, std::uint64_t next_round);

  void fill(std::size_t asker, wire::LogAnswer& answer, bool leads) const;

  /// Whether a pledge may still keep this replica and another from working together. An outsider
  /// says so until the pledge is withdrawn, and its maker from then until it is released. A
  /// leader leaves it all to the outsiders, since a log whose leader is not ready counts as
  /// stopped.
  bool awaits_release(std::optional<std::size_t> leader) const;

  /// Whether anybody may be excused.
  bool has_zones() const { return has_zones_; }

 private:
  bool is_agreed() const;
  Voters sound_for(Voters circle) const;
  std::string names(Voters ranks) const;

  Env& env_;
  const Config& config_;
  const Membership& members_;
  const PeerHealth& health_;
  Pledges& pledges_;
  /// Replicas pass it on, so that it does not matter whose cluster file had the zones.
  bool has_zones_;
  bool is_asking_ = true;
  Voters sound_;
  Instant sound_since_ = env_.now();
  /// When all of the circle could last store.
  Instant whole_at_ = env_.now();
};

}  // namespace comove::log
