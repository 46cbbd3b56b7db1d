#pragma once

#include <functional>
#include <optional>
#include <string>

#include "client/archive.hpp"
#include "usual/memory.hpp"

namespace comove {

/// A node's usual::Memory. What the node has missed is read from the log in the background, in at
/// most a tenth of the time.
class UsualKeeper {
 public:
  /// `on_recalled`, if given, is called when past() has changed otherwise than by add().
  UsualKeeper(Env& env, const Cluster& cluster, std::string name,
              std::function<void()> on_recalled = {});

  /// Takes all that a LogFollower's on_step is given, and returns that step's past.
  usual::PastPtr add(const wire::Step& step);

  /// As in usual::Memory.
  usual::PastPtr past_of(const wire::Step& step) { return memory_.past_of(step); }
  usual::PastPtr past() { return memory_.past(); }
  /// Whether past() may be null only because steps are still being read.
  bool is_recalling() const { return is_recalling_; }

  /// For a LogFollower's on_rewind.
  void forget();

 private:
  void recall_after(Duration pause);
  void recall();
  void note_past();

  Env& env_;
  Cluster cluster_;
  std::string name_;
  std::function<void()> on_recalled_;
  usual::Memory memory_;
  bool is_recalling_ = false;
  bool has_past_ = false;
  /// Only while it is recalling, so that its links cost nothing otherwise.
  std::optional<Archive> archive_;
  /// The query, or the timer of the next.
  Handle pending_;
};

}  // namespace comove
