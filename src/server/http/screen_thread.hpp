#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <thread>

#include "roles/publisher/audience.hpp"
#include "system/scheduling.hpp"

namespace comove::http {

/// A thread that owns connections from their first byte to their last: it shakes hands, reads their
/// requests, and writes their answers and streams. It shares nothing but bulletins.
///
/// Before each step it looks for a new bulletin, and screens that are due go before all else. So a
/// result waits for one step at most, of which the longest is half a TLS handshake.
class ScreenThread {
 public:
  ScreenThread(std::shared_ptr<const publisher::BulletinBoard> board, const CoreShare& cores);
  ScreenThread(ScreenThread&&) = delete;
  /// Closes its connections.
  ~ScreenThread();

  // Any thread may call these.

  /// Makes it look for a new bulletin.
  void wake();
  const CoreShare& cores() const { return cores_; }
  void post(std::function<void()> job);
  /// As post(), for the first step of a connection. One such step is taken in each turn of the
  /// loop, so handshakes under way go first. Otherwise a crowd would all be half done when its
  /// patience ran out, and would all call again.
  void admit(std::function<void()> start);

  // Only the thread itself may call these.

  boost::asio::io_context& io() { return io_; }
  publisher::Audience& audience() { return audience_; }
  /// Takes the newest bulletin.
  void catch_up();

 private:
  void run();
  void start_next();

  std::shared_ptr<const publisher::BulletinBoard> board_;
  CoreShare cores_;
  /// Before the loop, whose unfinished handlers own the connections.
  publisher::Audience audience_;
  std::deque<std::function<void()>> waiting_;
  boost::asio::io_context io_{1};

  std::thread thread_;
};

}  // namespace comove::http
