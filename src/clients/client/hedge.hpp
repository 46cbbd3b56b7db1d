#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.hpp"

namespace comove {

/// Decides when a producer sends its quotes by its spare way too. It has no clock.
///
/// A late receipt mostly means a busy leader, whom copies would only slow down. So the producer
/// first asks the leader a question by both ways. Copies go once two questions in a row have been
/// answered by the spare way alone, and until the main way answers.
class Hedge {
 public:
  /// The quotes up to this number have been sent.
  void note_sent(std::uint64_t through, Instant now);
  void note_acknowledged(std::uint64_t through, Instant now);

  /// The main way has shown life, or the ways are no longer those that were asked.
  void start_afresh(Instant now);
  void note_spare_answer();

  /// When the next question is due, if one is to come without further news.
  std::optional<Instant> due() const;
  /// Whether to ask by both ways now. The caller must do so if it says yes.
  bool take_question(Instant now);

  /// Whether to send quotes by the spare way.
  bool is_on() const { return state_ == State::kOn; }

 private:
  enum class State : std::uint8_t { kCalm, kAsked, kAnswered, kAskedAgain, kOn };

  struct Sent {
    std::uint64_t through = 0;
    Instant at;
    /// It was sent again by the spare way, so its wait is partly of our own making.
    bool is_resent = false;
  };

  Duration patience() const;
  void allow_silence(Instant now);

  std::deque<Sent> waiting_;
  std::uint64_t sent_ = 0;
  std::uint64_t acknowledged_ = 0;
  Duration usual_wait_ = 20ms;
  /// No question is asked before this.
  Instant trusted_until_;
  State state_ = State::kCalm;
};

}  // namespace comove
