#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "runtime/link.hpp"
#include "runtime/metrics.hpp"
#include "system/pacer.hpp"
#include "system/shared_turn.hpp"
#include "system/tcp_link.hpp"

namespace comove {

/// The node's end of a link that another loop serves. That loop reads, decrypts and parses ahead,
/// by a bounded amount, and it encrypts and writes. Handlers are still called on the node's loop.
class ThreadedLink : public Link {
 public:
  /// Has `io` serve it from soon on. That may be the node's own loop, which then wakes nobody.
  virtual void move_to(boost::asio::io_context& io) = 0;

  /// Returns what sends `frame` from any thread, unless the node's own loop serves the link.
  virtual std::function<void()> make_sender(wire::Frame frame) = 0;
};

/// The node's loop, and what belongs to it.
struct Home {
  boost::asio::io_context& io;
  Metrics& metrics;
  Pacer& pacer;
  SharedTurn& shared_turn;
};

/// Takes a link that has just moved to the loop `away`.
std::unique_ptr<ThreadedLink> make_threaded_link(std::unique_ptr<MovableLink> moved,
                                                 const Home& home, boost::asio::io_context& away);

}  // namespace comove
