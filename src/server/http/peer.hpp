#pragma once

#include <poll.h>

#include <memory>
#include <mutex>
#include <utility>

#include <boost/asio/steady_timer.hpp>

#include "base/time.hpp"
#include "runtime/env.hpp"
#include "screen/transport.hpp"

namespace comove::http {

/// Tells any thread whether a connection's other end is still there. Nothing reads a connection
/// while its request is being answered, so the kernel is asked.
class Presence {
 public:
  explicit Presence(int descriptor) : descriptor_(descriptor) {}

  bool is_there() const {
    const std::lock_guard lock{mutex_};
    pollfd ended{.fd = descriptor_, .events = POLLRDHUP};
    return descriptor_ >= 0 && ::poll(&ended, 1, 0) <= 0;
  }
  /// Before the descriptor is closed.
  void end() {
    const std::lock_guard lock{mutex_};
    descriptor_ = -1;
  }

 private:
  mutable std::mutex mutex_;
  int descriptor_;
};

/// One accepted connection, which speaks HTTP and may go on to be a WebSocket.
class Peer : public std::enable_shared_from_this<Peer> {
 public:
  /// `place` is dropped as it closes.
  Peer(screen::Transport::Socket socket, screen::Transport::Session session, Handle place)
      : presence_(std::make_shared<Presence>(socket.native_handle())),
        timer_(socket.get_executor()),
        stream_(std::move(socket), nullptr),
        place_(std::move(place)) {
    transport().adopt(std::move(session));
  }
  Peer(Peer&&) = delete;
  ~Peer() { presence_->end(); }

  std::shared_ptr<const Presence> presence() const { return presence_; }
  screen::WebSocket& websocket() { return stream_; }
  screen::Transport& transport() { return stream_.next_layer(); }
  bool is_open() { return transport().socket().is_open(); }
  void close() {
    presence_->end();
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
  std::shared_ptr<Presence> presence_;
  boost::asio::steady_timer timer_;
  screen::WebSocket stream_;
  Handle place_;
};

}  // namespace comove::http
