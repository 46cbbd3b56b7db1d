#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "log/membership.hpp"

namespace comove::log {

/// What the latest answers to our polls say of each peer, and of our own speed.
///
/// A leader's polls queue behind its entries, as any other leader's would. So it also sends probes,
/// which do not, and a quick probe excuses a slow poll up to a point.
class PeerHealth {
 public:
  PeerHealth(Env& env, const Config& config, const Membership& members);

  void hear(std::size_t peer, const wire::LogAnswer& answer);
  void hear(std::size_t peer, const wire::LogPoll& poll);
  /// Any message has come from the peer.
  void note_life(std::size_t peer) { peers_[peer].alive_at = env_.now(); }
  /// The peer says that its loop is held up.
  void note_held_up(std::size_t peer) { peers_[peer].is_held_up = true; }
  void hear_probe(std::size_t peer, Instant sent);
  /// Probes count if they were sent since then.
  Instant oldest_probe() const;

  /// The peer's last answer, or null if it has fallen silent.
  const wire::LogAnswer* recent(std::size_t peer) const;

  /// The same however old it is. It is empty if there was none.
  const wire::LogAnswer& last(std::size_t peer) const { return peers_[peer].answer; }

  /// Whether the peer may have taken this replica for silent for that long, since it last answered.
  bool has_been_out_of_touch(std::size_t peer, Duration length) const;

  /// The peers from which nothing at all has come for a while, not even behind a backlog.
  Voters unheard() const;
  /// False if the peer has last said that of this replica.
  bool is_heard_by(std::size_t peer) const { return !peers_[peer].misses_us; }

  /// How long this replica has lately taken, at worst, to hear back from a majority. A slow network
  /// and a busy thread both show here. Zero if unknown.
  Duration round_trip() const { return majority_round_trip(Case::kWorst); }
  Duration round_trip_at_best() const { return majority_round_trip(Case::kBest); }
  /// What the peer says of its own, at worst, or for how long it has been held up since.
  Duration round_trip_of(std::size_t peer) const;

  /// The round trip to the farthest voter that answers, at its best. An election may need that one.
  Duration farthest() const;

  /// Whether those that answer are a majority with this replica only by counting some that cannot
  /// store. They keep a leader in office that can commit nothing.
  bool is_left_with_failing_disks() const;

  /// If a majority cannot store entries, why one of them cannot. Otherwise empty.
  std::string majority_disk_error() const;

 private:
  enum class Case { kBest, kWorst };
  struct Probe {
    Instant sent;
    Duration round_trip{};
  };
  struct Peer {
    std::optional<Instant> heard_at;
    std::optional<Instant> alive_at;
    bool misses_us = false;
    /// Since its last answer.
    bool is_held_up = false;
    wire::LogAnswer answer;
    std::deque<Duration> round_trips;
    std::deque<Probe> probes;
  };

  Duration overdue(const Peer& peer) const;
  Duration without_queueing(const Peer& peer, Duration round_trip) const;
  Duration majority_round_trip(Case which) const;

  Env& env_;
  const Config& config_;
  const Membership& members_;
  std::vector<Peer> peers_;
};

}  // namespace comove::log
