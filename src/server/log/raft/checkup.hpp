#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "log/peers.hpp"
#include "runtime/vitals.hpp"

namespace comove::log {

/// This replica's vitals, and what it sees of the way to each peer.
///
/// Every figure is taken in the same way by a leader and by a follower, and leaves out the delay
/// that a replica's own work causes. So replicas can be compared by them, though a leader has far
/// more to do (journal/health-chooses-the-leader.md).
class Checkup {
 public:
  static constexpr Duration kReviewPeriod = 100ms;

  Checkup(Env& env, const Membership& members, const Peers& peers);

  void note_sync(Duration taken);
  void hear_probe(std::size_t peer, const wire::ClockProbe& answer);
  /// The peer answers no probes just now, but is not absent.
  void note_held_up(std::size_t peer);

  /// What it has been in both of the last two seconds. A leader is judged by this. Stalls count for
  /// a third less until they have lasted.
  const wire::Vitals& at_best() const { return at_best_; }
  /// The worse of those two seconds and of kVitalsSpan. A successor is judged by this, so one that
  /// has ailed must be well for a while before it is trusted again.
  const wire::Vitals& at_worst() const { return at_worst_; }

  /// For how long a leader must be silent before this replica stands. One that is kept from its
  /// core would lead no better, and the leader may only be waiting for the same cores
  /// (journal/shedding.md). One pause, however long, leaves it at zero.
  Duration reluctance() const { return reluctance_; }

  void describe(wire::NodeStatus& status) const;

 private:
  /// The quickest of the latest probes, which tells the most about the peer's clock.
  struct Reading {
    Instant at;
    Duration round_trip{};
    Duration clock_offset{};
  };

  /// Counts the times that something falls silent.
  struct Presence {
    explicit Presence(const Env& env) : absences(env, kAbsenceSpan) {}
    void note(bool is_here);

    bool is_present = false;
    Trail absences;
  };

  struct Way {
    explicit Way(const Env& env);
    float loss() const;

    /// Since the last review.
    int answers = 0;
    /// Reviews and not time measure a silence, so that a pause of our own is none.
    int reviews_to_live = 0;
    std::uint64_t noted_losses = 0;
    Trail answered;
    Trail lost;
    Presence presence;
    std::optional<Reading> reading;
  };

  void review();
  void review(std::size_t peer, Way& way);
  /// The least loss with which a majority is reached.
  float majority_loss() const;
  /// The share of the time for which the machine stood still, or else kept the loop from a core.
  float kept_from_running(Trail::Span span) const;
  /// Only the first two figures depend on the span.
  wire::Vitals vitals(Trail::Span span) const;

  Env& env_;
  const Membership& members_;
  const Peers& peers_;
  Stillness stillness_;
  Env::ThreadTime noted_thread_time_;
  Trail running_s_;
  Trail waiting_s_;
  /// Since the last review. A busy or stalled loop hears late of some syncs, but not of all.
  std::optional<Duration> quickest_sync_;
  Trail syncs_s_;
  std::vector<Way> ways_;
  /// That of a majority.
  Presence presence_;
  float loss_ = 0;
  wire::Vitals at_best_;
  wire::Vitals at_worst_;
  Duration reluctance_{};
  Handle timer_;
};

}  // namespace comove::log
