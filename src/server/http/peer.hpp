#pragma once

#include <utility>

#include <boost/asio/steady_timer.hpp>
#include <memory>

#include "base/time.hpp"
#include "runtime/env.hpp"
#include "screen/transport.hpp"

namespace comove::http {

/// One accepted connection, which speaks HTTP and may go on to be a WebSocket.
class Peer : public std::enable_shared_from_this<Peer> {
 public:
  /// `place` is dropped as it closes.
  Peer(screen::Transport::Socket socket, boost::asio::ssl::context* tls, Handle place)
      : timer_(socket.get_executor()), stream_(std::move(socket), tls), place_(std::move(place)) {}

  screen::WebSocket& websocket() { return stream_; }
  screen::Transport& transport() { return stream_.next_layer(); }
  bool is_open() { return transport().socket().is_open(); }
  void close() {
    place_.reset();
    transport().close();
  }

  /// Closes the connection then, unless the deadline is set anew or cleared first.
  void set_deadline(Duration from_now) {
    timer_.expires_after(from_now);
    timer_.async_wait([alive = weak_from_this()](boost::system::error_code cancelled) {
      if (const auto self = alive.lock(); self && !cancelled) {
        self->close();
      }
    });
  }
  void clear_deadline() { timer_.cancel(); }

  /// In place of a deadline, keeps `owner` alive until one is set or cleared.
  void hold(std::shared_ptr<void> owner) {
    timer_.expires_at(Instant::max());
    timer_.async_wait([owner = std::move(owner)](boost::system::error_code) {});
  }

  /// A completion handler that keeps `owner`, which keeps this, alive. It runs `step` on success,
  /// closes the connection on failure, and does nothing once that is closed.
  auto then(auto owner, auto step) {
    return [this, owner = std::move(owner), step](boost::system::error_code error, auto&&...) {
      error || !is_open() ? close() : step();
    };
  }

 private:
  boost::asio::steady_timer timer_;
  screen::WebSocket stream_;
  Handle place_;
};

}  // namespace comove::http
