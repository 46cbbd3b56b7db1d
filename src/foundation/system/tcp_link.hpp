#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <functional>
#include <memory>

#include "base/time.hpp"
#include "runtime/link.hpp"
#include "runtime/metrics.hpp"
#include "system/handshake_queue.hpp"

namespace comove {

/// How long one client's messages may keep a loop from its other work.
inline constexpr Duration kClientTurn = 1ms;

/// A link that can go on under another thread's loop. Any thread may ask for its backlog_bytes()
/// and received_bytes().
class MovableLink : public Link {
 public:
  /// Gives back what the link leaves behind.
  using OnMoved = std::function<void(Handlers handlers, bool was_paused)>;

  /// Stops at the next point at which no read or write is under way, and then calls `on_moved`,
  /// unless it has closed or is gone. From then on it belongs to the thread that runs `io`, and
  /// counts nothing in the metrics. A call replaces a move that has yet to be made.
  virtual void move_to(boost::asio::io_context& io, OnMoved on_moved) = 0;

  /// Goes on after the move.
  virtual void resume() = 0;

  /// The length of the last frame that it has delivered, with its header, or 0.
  virtual std::size_t last_frame_bytes() const = 0;
};

/// Links over TCP, inside TLS unless `tls` is null. Their messages and bytes, before encryption,
/// are counted in `metrics`, which must outlive them. `handshakes` is null only if `tls` is.
std::unique_ptr<MovableLink> dial_tcp(boost::asio::io_context& io, boost::asio::ssl::context* tls,
                                      Metrics& metrics, const Address& address, bool is_node);
std::unique_ptr<MovableLink> adopt_tcp(boost::asio::ip::tcp::socket socket,
                                       boost::asio::ssl::context* tls, HandshakeQueue* handshakes,
                                       Metrics& metrics);

}  // namespace comove
