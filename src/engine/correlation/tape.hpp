#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "correlation/window.hpp"

namespace comove {

/// Turns the chain of steps into a Window for every view.
///
/// It remembers wire::reach() versions and no more, so when new settings reach further back, what
/// lies beyond the old reach counts as 0. Hence a tape that was fed only the steps within a
/// version's reach gives the same windows for it as one that was fed them all.
class Tape {
 public:
  /// Takes a later step. If it does not follow the last one, the earlier returns are forgotten.
  /// The first step, and one after such a break, must name every instrument not yet named.
  /// Throws Error, and changes nothing, if the step is malformed.
  void push(const wire::Step& step);

  /// The windows of the last step, in the order of its views. Empty before the first.
  std::span<const WindowPtr> windows() const { return windows_; }

  /// Null if the last step has no such view.
  WindowPtr window(std::string_view view) const;

 private:
  /// A view's window under construction.
  struct Track {
    Window window;
    /// Each instrument's returns over the horizon, before the clamp.
    std::vector<std::int32_t> totals;
  };

  void check(const wire::Step& step) const;
  void name_instruments(const wire::Step& step);
  void append(SlicePtr slice);
  void slide(Track& track, std::size_t position) const;
  void restart_tracks();
  std::chrono::seconds note_arrival(const wire::Step& step, bool moved);

  std::shared_ptr<const wire::Step> step_;
  std::shared_ptr<const Symbols> symbols_ = std::make_shared<Symbols>();
  /// One-step returns, oldest first: reach() of them.
  std::deque<SlicePtr> slices_;
  std::vector<Track> tracks_;
  std::vector<WindowPtr> windows_;
  /// The last few versions at which prices arrived.
  std::deque<Version> arrivals_;
  bool all_quiet_ = true;
};

}  // namespace comove
