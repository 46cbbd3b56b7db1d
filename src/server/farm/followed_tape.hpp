#pragma once

#include <span>
#include <utility>

#include "view/tape.hpp"

namespace comove {

/// A Tape that is fed by a LogFollower, and knows which steps are only there to fill its windows.
class FollowedTape {
 public:
  FollowedTape() = default;
  explicit FollowedTape(Tape tape) : tape_(std::move(tape)) {}

  /// Takes what LogFollower's on_step is given. Returns the step's windows if they are to be
  /// computed, and none while it is still catching up with the newest step after a start.
  std::span<const WindowPtr> push(const wire::Step& step, bool more) {
    if (!filled_ && more && !step.in_turn()) {
      tape_.absorb(step);
      return {};
    }
    tape_.push(step);
    filled_ = filled_ || !more || tape_.is_whole();
    return filled_ ? tape_.windows() : std::span<const WindowPtr>{};
  }

  /// Goes on from a tape that is whole.
  void go_back(const Tape& tape) { tape_ = tape; }

  void set_past(usual::PastPtr past) { tape_.set_past(std::move(past)); }
  void prepare() { tape_.prepare(); }

  const Tape& tape() const { return tape_; }
  bool is_filled() const { return filled_; }

 private:
  Tape tape_;
  bool filled_ = false;
};

}  // namespace comove
