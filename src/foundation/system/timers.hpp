#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>

#include "runtime/env.hpp"

namespace comove {

/// A loop's timers, on one of the system's. Waking a thread costs far more than what most timers
/// do. So one that was dropped wakes nobody, and one with leeway shares another's wake-up.
class Timers {
 public:
  explicit Timers(boost::asio::io_context& io) : alarm_(io) {}

  /// Calls `callback` at `due`, or up to `leeway` earlier if the loop is awake.
  Handle add(Instant due, Duration leeway, std::function<void()> callback);

  /// Posts the callbacks whose time has come. Call it before the loop sleeps.
  void review();

 private:
  struct Timer;
  using Queue = std::multimap<Instant, Timer*>;

  void set_alarm();

  /// By when they are due. A handle may outlast this.
  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
  Duration most_leeway_{};
  boost::asio::steady_timer alarm_;
  /// No timer is due before this.
  Instant alarm_at_ = Instant::max();
};

}  // namespace comove
