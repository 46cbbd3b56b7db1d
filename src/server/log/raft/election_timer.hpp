#pragma once

#include <compare>
#include <cstddef>
#include <optional>

#include "base/random.hpp"
#include "log/membership.hpp"
#include "log/raft/peer_health.hpp"
#include "log/raft/slack.hpp"

namespace comove::log {

/// When to stand for election. Once the leader has been silent for the patience that it announced,
/// followers take turns, a quarter of that apart, starting with the one ranked after the leader.
/// That avoids the split votes of random timers and bounds the wait. Only retries are random.
///
/// Turns may be closer than a round trip, so of two rivals one gives way, and so does whoever
/// grants a pre-vote. With a patience shorter than the election timeout, the replicas are in a
/// *hurry* until that timeout has passed: a pre-vote is repeated at once, and they give way for
/// longer.
class ElectionTimer {
 public:
  ElectionTimer(Env& env, const Config& config, const Membership& members,
                const PeerHealth& health);

  /// `leader`, which may be this replica, leads `term` and is alive. A `patience` of zero stands
  /// for the election timeout. `committed` is the term of the last committed entry.
  void heard(std::size_t leader, Term term, Duration patience, Term committed);

  /// `peer` is alive. If it has led `term` until now, the wait for it starts again.
  void extend(std::size_t peer, Term term);

  /// `peer` has resigned or closed its link. If it led, the turns start now.
  void lost(std::size_t peer);

  /// An election is under way in `term`: give it time for its round trips, and more with each term
  /// that has failed.
  void wait_for_election(Term term);

  /// This replica has asked for pre-votes in `term`.
  void stood(Term term);

  /// With the leader in doubt, `peer` asks for a pre-vote. `their_log` compares its log with ours.
  /// Returns false if it is to get no answer, because another has the better claim.
  bool meet_rival(std::size_t peer, std::strong_ordering their_log, bool is_standing);

  /// The rival that has just had our pre-vote, and to which we leave the field.
  std::optional<std::size_t> giving_way_to() const;

  /// While this is set, the replica lets all the others have their turns first.
  void go_last(bool goes_last) { goes_last_ = goes_last; }

  /// This process was not running, so the silence was its own.
  void excuse(Duration pause);

  /// The leader, unless it has gone or has been silent for most of the election timeout.
  std::optional<std::size_t> known_leader() const;

  /// Whether a leader was heard so recently that nobody should get a vote.
  bool trusts_leader() const;

  /// When this replica's turn comes, if that is too soon to be left to the ticks.
  std::optional<Instant> alarm() const;

  /// How much longer than the election timeout a silence may last just now.
  Duration slack() const { return slack_.at(env_.now()); }

  /// How long ago a leader was last heard, if one has been.
  std::optional<Duration> silence() const;

  /// How long ago this replica's turn came. Negative before that.
  Duration overdue() const { return env_.now() - deadline_; }

 private:
  /// The round trip that each stage of an election may take.
  Duration trip() const;
  bool is_hurrying() const;
  /// How many turns come before that of `rank`.
  int place_of(std::size_t rank) const;
  Duration own_turn() const;

  Env& env_;
  const Config& config_;
  const Membership& members_;
  const PeerHealth& health_;
  Random random_;
  Slack slack_{config_.election_timeout};
  Term heard_term_ = 0;
  bool goes_last_ = false;
  std::size_t last_leader_;
  bool leader_is_gone_ = true;
  Duration patience_;
  std::optional<std::size_t> giving_way_to_;
  Instant stood_at_{};
  Instant gave_way_at_{};
  Instant giving_way_until_{};
  /// When it last began to wait for an election, its own or another's.
  Instant waited_at_{};
  std::optional<Term> led_term_;
  Instant heard_at_{};
  Instant deadline_;
};

}  // namespace comove::log
