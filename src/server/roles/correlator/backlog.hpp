#pragma once

#include <cstddef>
#include <deque>

#include "view/window.hpp"
#include "wire/settings.hpp"

namespace comove {

/// The windows of one view that wait to be computed, and the choice of which comes next.
///
/// A graph exists only for a version that every stripe has computed, so correlators that are
/// behind must skip the same versions without talking to each other. Each jumps to the roundest
/// version that it holds: the one whose number of steps is divisible by the highest power of two.
/// One that takes n steps' time for a version thus computes every multiple of about 2n, as do all
/// that are faster. History that is to be browsed is never skipped, unless a live version waits.
class Backlog {
 public:
  /// Up to this many are computed in turn, so that a short delay skips nothing.
  static constexpr std::size_t kMaxInTurn = 3;
  /// The oldest is dropped beyond this many.
  static constexpr std::size_t kMaxWindows = wire::kMaxInTurnAhead + 4;

  void push(WindowPtr window);

  /// The window to compute next. The older ones are dropped. Not for an empty backlog.
  WindowPtr take();

  /// Takes back the newest windows of history that is to be browsed, whose results may not all be
  /// in yet, but none before `from`. Returns false, and does nothing, if none of those has been
  /// taken.
  bool rewind(Version from = {});

  std::size_t size() const { return windows_.size(); }

 private:
  std::deque<WindowPtr> windows_;
  /// The last windows pushed, for as long as they are such history.
  std::deque<WindowPtr> history_;
};

}  // namespace comove
