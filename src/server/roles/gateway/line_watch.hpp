#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.hpp"
#include "comove/record.pb.h"

namespace comove {

/// What one leader has seen of one run of a line: when it moved, and how far it has come. The
/// ledger holds what every replica must agree on, and this holds what depends on the leader's time.
class LineWatch {
 public:
  enum class State : std::uint8_t {
    kAwaited,      ///< It is declared, and has never connected.
    kStarting,     ///< The run has just opened, and nothing is known of its lag.
    kBackfilling,  ///< It sends history, and has yet to reach the present.
    kTimely,       ///< When it last moved, its lag was one that windows wait for.
    kBehind,       ///< When it last moved, its lag was longer than that.
    kEnded,
  };

  LineWatch(const wire::LineState& line, Instant now);

  /// Brings the watch up to date with the ledger's state of the same run.
  void observe(const wire::LineState& line, const wire::Settings& settings, Instant now,
               UnixNanos clock);

  /// The producer held no quote at `now`, when the cluster's clock showed `clock`.
  void note_idle(Instant now, UnixNanos clock);

  /// For a site: one of its lines was heard from. If `empty_until` is news, the site counts as idle
  /// up to that version.
  void note_heard(Instant now, UnixNanos clock, Version empty_until);

  /// The producer says that its history is over. A source that is behind for good never catches up,
  /// and may never be idle, so this is the only sign. It is believed once the line has stopped
  /// gaining on the clock, since a pipe of history can run dry for a moment too.
  void note_live(const wire::LineState& line, Instant now);

  /// The producer's connection has closed.
  void note_closed(Instant now) { lost_at_ = lost_at_.value_or(now); }

  /// The gateway is not reading from the line, so the line is not to blame for standing still.
  void excuse(Instant now) { moved_at_ = now; }

  /// The cluster has just held the line up. If that has left it behind, it starts to recover.
  void note_held_up(const wire::LineState& line, Instant now);
  /// Whether it is working off what the cluster made it hold back, and gains on the clock.
  bool is_recovering(const wire::LineState& line, Instant now) const;

  std::uint64_t run() const { return run_; }
  State state() const { return state_; }
  /// The newest version that the run has passed, or 0. What it passed only by being idle is taken
  /// back when it moves, since it may have been a source that was late.
  Version passed() const { return std::max(passed_, passed_idle_); }

  /// When the run last stored a quote or a newer heartbeat, or else when it was first seen.
  Instant moved_at() const { return moved_at_; }
  /// The same, but word that its producer is idle counts too.
  Instant heard_at() const { return idle_ ? idle_->at : moved_at_; }
  /// Whether its producer says, at present, that it has nothing to send.
  bool is_idle(Instant now) const;

  /// Since when the run has had no connection to this leader, or has had all its quotes refused.
  std::optional<Instant> lost_at() const { return lost_at_; }

  /// When the run's first batch came, if that was from the past: history, a backlog or a delay.
  std::optional<Instant> backlog_since() const { return backlog_since_; }

 private:
  struct Idle {
    Instant at;
    UnixNanos clock;
    Version until = Version::max();
  };

  struct Lag {
    Instant at;
    Duration lag;

    /// Whether the line has gained on the clock since.
    bool has_shrunk(const wire::LineState& line, Instant now) const;
  };

  void note_quotes(const wire::LineState& line, Instant now, UnixNanos clock);
  State classify(const wire::LineState& line, const wire::Settings& settings, Instant now) const;

  std::uint64_t run_;
  std::uint64_t stored_;
  std::uint64_t refused_;
  std::int64_t reached_ns_;
  Instant moved_at_;
  std::optional<Idle> idle_;  ///< Only if it came after the last move.
  std::optional<Instant> lost_at_;
  Instant refused_at_;
  std::optional<Instant> backlog_since_;
  std::optional<Lag> setback_;
  std::optional<Lag> live_lag_;  ///< When it was last judged whether a live line gains.
  bool is_delayed_ = false;      ///< It is live, and does not.
  /// The line's longest delay as of its last quotes, and when that last grew.
  Duration longest_delay_{};
  Instant delay_grew_at_;
  UnixNanos cleared_;  ///< Quotes have flowed at their usual pace since all before this were due.
  State state_ = State::kAwaited;
  Version passed_;  ///< By its quotes and heartbeats. It never falls.
  Version passed_idle_;
};

/// How far behind the clock a line may be and still be waited for: kMaxLag, or `max_wait_ms` if
/// that is longer.
Duration lag_limit(const wire::Settings& settings);

}  // namespace comove
