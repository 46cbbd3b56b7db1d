#pragma once

#include <utility>

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <unordered_set>

#include "base/time.hpp"
#include "screen/transport.hpp"

namespace comove::http {

/// One accepted connection, which speaks HTTP and may go on to be a WebSocket.
class Peer : public std::enable_shared_from_this<Peer> {
 public:
  /// Every Peer that exists. They can outlive the server, inside the loop's unfinished handlers.
  using Registry = std::unordered_set<Peer*>;

  Peer(screen::Transport transport, std::shared_ptr<Registry> registry)
      : timer_(transport.get_executor()),
        stream_(std::move(transport)),
        registry_(std::move(registry)) {
    registry_->insert(this);
  }
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  ~Peer() { registry_->erase(this); }

  screen::WebSocket& websocket() { return stream_; }
  screen::Transport& transport() { return stream_.next_layer(); }
  bool is_open() { return transport().socket().is_open(); }
  void close() { transport().close(); }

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
  std::shared_ptr<Registry> registry_;
};

}  // namespace comove::http
