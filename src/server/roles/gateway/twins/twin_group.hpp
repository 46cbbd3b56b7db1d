#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/time.hpp"
#include "comove/record.pb.h"
#include "roles/gateway/twins/twin_table.hpp"

namespace comove {

/// What one leader knows of the twins of one run, beyond what the log holds: who is there, and
/// whether a gap is worth waiting for. No acknowledgement rests on it.
class TwinGroup {
 public:
  /// One producer, whichever ways it uses. It lives as long as any of its connections.
  struct Member {
    std::uint64_t id = 0;
    Instant joined_at;
    Instant heard_at;      ///< When its last batch came.
    bool history = false;  ///< These two are as in its OpenLine.
    bool every_version = false;
    bool has_left = false;
    bool is_new = false;         ///< It has just started, and has yet to take the run further.
    std::uint64_t offered = 0;   ///< The last number that it has spoken for.
    UnixNanos reached;           ///< The time of its last quote or heartbeat, if it has sent any.
    std::uint64_t waits_at = 0;  ///< Its next number, while that is beyond the run's.
    UnixNanos quoted;            ///< The time of its last quote.
    Duration lag{};              ///< How old that was when it came.
    UnixNanos idle_until;        ///< By its lag, it has sent all that is stamped before this.
    /// The greatest that it has given.
    std::uint64_t cursor_serial = 0;
    /// The run's greatest number when this twin started, if that was under this leader.
    std::uint64_t started_at = 0;
  };

  /// Twins that ran under an earlier leader may take until `gathered_at` to find this one.
  explicit TwinGroup(Instant gathered_at = Instant::min()) : gathered_at_(gathered_at) {}
  bool has_gathered(Instant now) const { return now >= gathered_at_; }

  std::shared_ptr<Member> join(std::uint64_t producer, Instant now);
  /// Whether a member other than `self` is there that has not left, and meets the condition.
  bool has_other(const Member& self, const std::function<bool(const Member&)>& condition) const;

  /// A batch of the member has come, which may bring quotes or a heartbeat.
  void note_heard(Member& member, bool moves, Instant now);
  /// The member has left a gap that `twin` has left too. That shows it empty only once the two are
  /// known to run side by side, since one that starts again may read the same faulty copy.
  void note_agreement(const Member& member, std::uint64_t twin, GapWidths width);
  GapWidths found_empty() const { return found_empty_; }
  /// Until when another twin is expected to check this one's gaps. It may have passed.
  Instant company_until(const Member& member) const;

  /// A twin has left a gap in silence up to this number, and was the first to speak for it.
  void note_passed_over(std::uint64_t number) { passed_over_ = std::max(passed_over_, number); }
  /// Until when a version, which some line passed at `passed_at`, waits for a twin close behind
  /// that may have what the other has lost.
  Instant wait_for_check(const wire::LineState& line, const TwinRun& run, Version version,
                         Instant passed_at) const;
  /// Whether the version's last quotes may have been lost by one twin, and still come from another.
  /// No doubt shows such a loss, until a later quote shows the gap.
  bool doubts_end(const wire::LineState& line, const TwinRun& run, Version version) const;

  /// Whether a batch that begins at `number` is taken now, though that leaves a hole before it.
  bool skips_to(const wire::LineState& line, const Member& member, std::uint64_t number,
                Instant now);
  /// Whether the twin that has waited at `number` since `since` is to send that batch again.
  bool ends_wait(const wire::LineState& line, const Member& member, std::uint64_t number,
                 Instant since, Instant now);

 private:
  /// What became of the twins that are ahead, since the run last moved.
  struct Standstill {
    std::uint64_t through = 0;
    Instant since;
    std::uint64_t may_skip_to = 0;
  };
  /// The last hole that was left.
  struct Skip {
    std::uint64_t last = 0;
    Instant at = Instant::min();
  };

  /// What is remembered of a twin, also for a while after it has gone.
  struct Trace {
    Instant heard_at;
    Instant expected_until;
    GapWidths agreed = 0;  ///< By twins that have joined since it was last heard.
  };

  bool has_run_beside(const Member& member, std::uint64_t twin) const;
  Duration patience(const wire::LineState& line, const Member& member, std::uint64_t number,
                    Instant now) const;

  Instant gathered_at_;
  std::map<std::uint64_t, std::weak_ptr<Member>> members_;
  std::map<std::uint64_t, Trace> traces_;
  std::uint64_t passed_over_ = 0;
  GapWidths found_empty_ = 0;
  Standstill standstill_;
  Skip skip_;
};

}  // namespace comove
