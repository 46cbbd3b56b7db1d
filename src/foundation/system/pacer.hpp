#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace comove {

/// Spaces the turns of a busy loop, so that one wake-up serves all the input of a period. Being
/// woken, and waking another thread, each cost more than most messages do.
///
/// See journal/fewer-turns.md.
class Pacer {
 public:
  static constexpr Duration kPeriod = 3ms;
  static constexpr Duration kLongestGathering = 1ms;

  /// Says for how much longer nothing is expected that cannot wait for a period.
  using Calm = std::function<Duration()>;

  void set_calm(Calm calm) { calm_ = std::move(calm); }

  /// Only links on threads can interrupt a rest, so there are none without them.
  void set_busy(bool is_busy) {
    is_busy_ = is_busy;
    if (!is_busy) stop_gathering();
  }
  bool is_pacing() const { return is_busy_ && calm_; }

  /// Calls `wake`, which wakes another thread. In a calm turn that follows a rest, it waits for the
  /// turn's end or for kLongestGathering, so that each thread is woken once.
  void wake_soon(std::function<void()> wake);
  /// Makes the calls that wait, if they have done so for long enough or the calm is over.
  void review();
  /// Makes them now, and lets none wait until after the next rest.
  void stop_gathering();

  /// The loop has run out of work in the turn that it `began`. Blocks until the next is due.
  void rest(Instant began);

  /// Ends the present rest, or else the next. Any thread may call it.
  void interrupt();

 private:
  void wake_all();

  Calm calm_;
  bool is_busy_ = false;
  bool is_gathering_ = false;
  std::vector<std::function<void()>> wakes_;
  Instant gathered_since_;
  std::mutex mutex_;
  std::condition_variable interrupted_;
  bool is_interrupted_ = false;
};

}  // namespace comove
