#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <functional>
#include <mutex>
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

  /// Has another thread's loop call `handler`. In a calm turn that follows a rest, such calls wait
  /// for the turn's end or for kLongestGathering. One thread is then woken, and wakes the others.
  void post(boost::asio::io_context& io, std::function<void()> handler);
  /// Passes on the calls that wait, if they have done so for long enough or the calm is over.
  void review();
  /// Passes them on now, and lets none wait until after the next rest.
  void stop_gathering();

  /// The loop has run out of work in the turn that it `began`. Blocks until the next is due.
  void rest(Instant began);

  /// Ends the present rest, or else the next. Any thread may call it.
  void interrupt();

 private:
  struct Call {
    boost::asio::io_context* io = nullptr;
    std::function<void()> handler;
  };

  void pass_on();

  Calm calm_;
  bool is_busy_ = false;
  bool is_gathering_ = false;
  std::vector<Call> calls_;
  Instant gathered_since_;
  std::mutex mutex_;
  std::condition_variable interrupted_;
  bool is_interrupted_ = false;
};

}  // namespace comove
