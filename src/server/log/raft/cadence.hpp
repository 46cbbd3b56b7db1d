#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>

#include "log/entry.hpp"

namespace comove::log {

/// How often a leader shows life, and after how long a silence its followers should replace it.
///
/// While entries flow, the leader beats every few milliseconds and announces a patience of a few
/// beats. The patience grows with the gaps that this replica has lately seen in its own running and
/// in a majority's answers, so a slow place is given longer, up to the election timeout. Only the
/// leader measures. One follower with a bad link therefore changes nobody's patience.
class Cadence {
 public:
  /// A live feed makes an entry at least every second, which keeps the log from counting as idle.
  static constexpr Duration kIdleAfter = 2500ms;

  Cadence(Env& env, const Config& config) : env_(env), config_(config) {}

  Duration beat_period() const { return config_.election_timeout / 30; }

  /// This replica has stopped leading. What it has learnt of gaps stays.
  void reset();
  /// As leader, it has taken an entry of that size.
  void note_entry(std::size_t bytes);
  /// `peer` has answered it. `needed` peers make a majority with the leader.
  void note_answer(std::size_t peer, std::size_t needed);
  /// A timer of this replica's, leading or not, has fired `delay` late.
  void note_lateness(Duration delay) { learn(delay + beat_period()); }

  /// The short patience is withdrawn, as at a surge.
  void start_trial() { trial_since_ = env_.now(); }

  /// Whether beats are due. An idle log has only the ordinary heartbeats.
  bool is_quick() const;
  /// Counts a beat that is due. Beats and not time measure a silence, so that the leader does not
  /// take a pause of its own for deafness.
  void count_beat() { ++unanswered_beats_; }
  /// Whether no majority has answered for as long as the followers would wait for the leader.
  bool is_deaf() const;

  /// The bytes that it took in the last whole second, while it has entries.
  std::size_t bytes_per_s() const { return untried_bytes_; }

  /// What to tell the followers. Zero stands for the whole election timeout.
  Duration patience() const;

 private:
  /// The longest gap in about a second.
  struct Peak {
    Instant since;
    Duration gap;
  };

  bool is_surge() const;
  void learn(Duration gap);

  Env& env_;
  const Config& config_;
  std::deque<Peak> peaks_;
  Duration usual_gap_{};
  std::optional<Instant> last_entry_;
  Instant quick_since_;
  /// The trial begins with the beats, and again with each surge of entries.
  Instant trial_since_;
  /// The bytes taken in the present second, and the most that the gaps were lately learnt under.
  Instant second_since_;
  std::size_t second_bytes_ = 0;
  std::size_t tried_bytes_ = 0;
  /// Those of the second before. A surge may have begun at its end, so they count a second later.
  std::size_t untried_bytes_ = 0;
  std::map<std::size_t, Instant> answered_at_;
  Instant majority_at_;
  int unanswered_beats_ = 0;
};

}  // namespace comove::log
