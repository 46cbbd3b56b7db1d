#pragma once

#include <cstddef>
#include <string>

#include "log/raft/checkup.hpp"
#include "log/raft/peer_health.hpp"

namespace comove::log {

/// The one rule by which replicas are compared. A change of leader is not worth a smaller gain.
bool is_far_slower(Duration one, Duration other);

/// The one measure by which they are: about how long a replica would hold up a result if it led.
/// That is its round trip to a majority, and a penalty for each of its vitals.
///
/// A replica takes itself at its best and the others at their worst, so that noise moves nothing
/// (journal/who-leads.md).
class Slowness {
 public:
  /// Below this, replicas are equally good.
  static const Duration kHarmless;

  Slowness(Env& env, const PeerHealth& health, const Checkup& checkup);

  /// The log has grown by that much.
  void note_bytes(std::size_t bytes) { bytes_ += bytes; }
  /// The round trips so far say nothing of this replica's place, as after a pause of its own.
  void distrust_round_trips() { distrusted_at_ = env_.now(); }

  Duration own() const;
  /// As the others see it.
  Duration own_at_worst() const;
  /// It is an hour or more if the peer is silent, or does not know.
  Duration of(std::size_t peer) const;
  /// Whether the peer is silent, or at its best still far slower than this replica.
  bool is_still_slow(std::size_t peer) const;

  /// Why this replica is slow, in words that follow its name.
  std::string complaints() const;

 private:
  Duration own_round_trip() const;
  void review();

  Env& env_;
  const PeerHealth& health_;
  const Checkup& checkup_;
  /// Since the last review.
  std::size_t bytes_ = 0;
  Trail growth_;
  double unqueued_bytes_per_s_ = 0;
  Instant distrusted_at_;
  Handle timer_;
};

}  // namespace comove::log
