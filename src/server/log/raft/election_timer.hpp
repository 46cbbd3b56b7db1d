#pragma once

#include <cstddef>
#include <optional>

#include "base/random.hpp"
#include "log/entry.hpp"

namespace comove::log {

/// When to stand for election. Followers take turns, a quarter of the timeout apart, starting with
/// the one ranked after the leader. That avoids the split votes of random timers and bounds the
/// wait. Only retries are random.
class ElectionTimer {
 public:
  ElectionTimer(Env& env, const Config& config);

  /// `leader`, which may be this replica, leads `term` and is alive.
  void heard(std::size_t leader, Term term);

  /// `peer` has resigned or closed its link. If it led, the turns start now.
  void lost(std::size_t peer);

  /// An election is under way in `term`: give it time, and more with each term that has failed.
  void wait_for_election(Term term);

  /// This process was not running, so the silence was its own.
  void excuse(Duration pause);

  /// The leader, if it was heard so recently that nobody should get a vote.
  std::optional<std::size_t> live_leader() const;

  /// How long ago this replica's turn came. Negative before that.
  Duration overdue() const { return env_.now() - deadline_; }

 private:
  Duration turn_after(std::size_t leader) const;

  Env& env_;
  const Config& config_;
  Random random_;
  std::optional<std::size_t> leader_;
  std::optional<Term> led_term_;
  Instant heard_at_{};
  Instant deadline_;
};

}  // namespace comove::log
