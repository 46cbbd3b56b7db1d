#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.hpp"
#include "comove/record.pb.h"
#include "roles/gateway/sealing/backlog_credit.hpp"

namespace comove {

/// What one leader has seen of one run of a line. The ledger holds the line's time and habits,
/// which outlast runs and leaders. This holds only what no record shows: silences and connections.
///
///     kAwaited -> kStarting or kBackfilling -> kTimely <-> kBehind <-> kRecovering
///
/// Any state but the first can lead to kEnded, which only a twin that comes back can leave.
class LineWatch {
 public:
  enum class State : std::uint8_t {
    kAwaited,      ///< It is declared, and has never connected.
    kStarting,     ///< The run has just opened, and has sent nothing.
    kBackfilling,  ///< It sends history, and has yet to reach the present.
    kTimely,       ///< When it last moved, its lag was one that windows wait for.
    kBehind,       ///< When it last moved, its lag was longer than that.
    kRecovering,   ///< The same, but it gains on the clock, and the last seal did not lack it.
    kEnded,
  };

  LineWatch(const wire::LineState& line, Instant now);

  /// Brings the watch up to date with the ledger's state of the same run.
  void observe(const wire::LineState& line, const wire::Settings& settings, Instant now);

  /// The producer held no quote at `now`, when the cluster's clock showed `clock`.
  void note_idle(Instant now, UnixNanos clock);

  /// For a site: one of its lines was heard from. If `empty_until` is news, the site counts as idle
  /// up to that version.
  void note_heard(const wire::LineState& site, Instant now, UnixNanos clock, Version empty_until);
  /// A site's word on this counts for more than the lag of its last part, which may be a step old.
  void note_said_timely(bool is_timely) { is_said_timely_ = is_timely; }
  /// Some line keeps up with the clock.
  void note_timely_line() { is_beside_timely_ = true; }

  /// The run's last connection has closed.
  void note_closed(Instant now);
  /// It has a connection again.
  void note_open() {
    holds_ = 0;
    is_opened_ = true;
  }
  /// Unlike closed_at(), this knows of a connection that has yet to be read from.
  bool is_connected() const { return is_opened_ || !closed_at_; }

  /// The gateway did not read from its links until `now`. That excuses the line, unless it has no
  /// link, or has let `turns` such chances to be read go by.
  void note_held_up(Instant now, std::size_t turns);
  /// Until when the gateway may have kept the line from being heard.
  Instant held_until() const { return held_until_; }

  /// The gateway left the line unread from `since` to `now`.
  void note_unread(Instant since, Instant now) {
    credit_.note_unread(since, now);
    excused_lag_ = credit_.at(now);
  }
  /// The part of its lag that the cluster has caused, as of the last observe().
  Duration excused_lag() const { return excused_lag_; }
  Instant unread_until() const { return credit_.unread_until(); }

  /// It has reached a new leader with nothing to send again, before any line that had.
  void note_lull() { had_lull_ = true; }
  bool had_lull() const { return had_lull_; }

  /// The run has opened as history only to stay silent. It is no backfill unless it moves.
  void note_retiring() { retires_ = true; }
  /// Another run has the line, so this watch follows none.
  void note_replaced() { run_ = 0; }
  /// This run has replaced that one. If that was never heard, its patience is not given anew, or a
  /// producer that keeps dying at its start would be waited for without end. If it was brief and
  /// only idle, the same goes for the time in which the line is starting.
  void succeed(const LineWatch& earlier);

  /// The gateway is not reading from the line, so the line is not to blame for standing still.
  void excuse(Instant now) { moved_at_ = tried_since_ = now; }

  std::uint64_t run() const { return run_; }
  State state() const { return state_; }
  /// The newest version that the line has passed, or 0. What it passed only by being idle is taken
  /// back when it moves, since it may have been a source that was late.
  Version passed() const { return passed_; }

  /// When the run last stored a quote or a newer heartbeat, or else when it was first seen.
  Instant moved_at() const { return moved_at_; }
  /// The same, but word that its producer is idle counts too.
  Instant heard_at() const { return idle_ ? idle_->at : moved_at_; }
  /// Whether its producer says, at present, that it has nothing to send.
  bool is_idle(Instant now) const;

  /// The same, for that version. A site may be idle only up to the prices that it has yet to seal.
  bool is_idle_at(Version version, Instant now) const {
    return is_idle(now) && version <= idle_->until;
  }

  /// Since when the run has had no connection to this leader.
  std::optional<Instant> closed_at() const { return closed_at_; }

 private:
  struct Idle {
    Instant at;
    UnixNanos clock;
    Version until = Version::max();
  };

  /// A lag to measure the line's gain on the clock from.
  struct Mark {
    Instant at;
    Duration lag{};

    bool is_beaten_by(const Mark& later) const;
  };

  void note_sign_of_life(Instant now);
  void measure_gain(const wire::LineState& line, const wire::Settings& settings, Instant now);
  bool is_lag_outlived(const wire::LineState& line) const;
  State classify(const wire::LineState& line, const wire::Settings& settings, Instant now) const;

  std::uint64_t run_;
  std::uint64_t moves_;
  Instant moved_at_;
  Instant tried_since_;       ///< When it opened, or the first of the brief runs just before it.
  std::optional<Idle> idle_;  ///< Only if it came after the last move.
  std::optional<Instant> closed_at_;
  std::optional<Instant> alive_at_;  ///< When this leader last had a batch of it, or `idle`.
  std::optional<Instant> woke_at_;   ///< When a silence ended, until `idle` counts again.
  Instant held_until_ = Instant::min();
  std::size_t holds_ =
      0;  ///< Since it was last heard, or the greatest number while it has no link.
  bool is_opened_ = false;
  bool retires_ = false;
  bool is_said_timely_ = false;  ///< These two since the last move.
  bool is_beside_timely_ = false;
  bool had_lull_ = false;
  BacklogCredit credit_;
  Duration excused_lag_{};
  Mark mark_;
  bool is_gaining_;
  Version passed_;
  State state_ = State::kAwaited;
};

/// How far behind the clock a line may be and still be waited for: kMaxLag, or `max_wait_ms` if
/// that is longer.
Duration lag_limit(const wire::Settings& settings);

}  // namespace comove
