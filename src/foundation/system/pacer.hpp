#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>

#include "base/time.hpp"

namespace comove {

/// Spaces the turns of a busy loop, so that one wake-up serves all the input of a period. Being
/// woken, and waking another thread, each cost more than most messages do.
///
/// See journal/fewer-turns.md.
class Pacer {
 public:
  static constexpr Duration kPeriod = 2ms;

  /// Says for how much longer nothing is expected that cannot wait for a period.
  using Calm = std::function<Duration()>;

  void set_calm(Calm calm) { calm_ = std::move(calm); }

  /// Only links on threads can interrupt a rest, so there are none without them.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }
  bool is_pacing() const { return is_busy_ && calm_; }

  /// The loop has run out of work in the turn that it `began`. Blocks until the next is due.
  void rest(Instant began);

  /// Ends the present rest, or else the next. Any thread may call it.
  void interrupt();

 private:
  Calm calm_;
  bool is_busy_ = false;
  std::mutex mutex_;
  std::condition_variable interrupted_;
  bool is_interrupted_ = false;
};

}  // namespace comove
