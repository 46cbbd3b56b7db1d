#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <thread>

#include "roles/publisher/audience.hpp"
#include "system/scheduling.hpp"

namespace comove::http {

/// A thread that owns connections from their handshake on: it reads their
/// requests, and writes their answers and streams. It shares nothing but bulletins and topics.
///
/// Before each step it looks for a new bulletin, and screens that are due go before all else. So a
/// result waits for one step at most.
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

  // Only the thread itself may call these.

  boost::asio::io_context& io() { return io_; }
  publisher::Audience& audience() { return audience_; }
  /// Takes the newest bulletin.
  void catch_up();

 private:
  void run();

  std::shared_ptr<const publisher::BulletinBoard> board_;
  CoreShare cores_;
  /// Before the loop, whose unfinished handlers own the connections.
  publisher::Audience audience_;
  boost::asio::io_context io_{1};

  std::thread thread_;
};

}  // namespace comove::http
