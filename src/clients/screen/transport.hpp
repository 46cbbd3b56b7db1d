#pragma once

#include <utility>  // Asio 1.81 uses std::exchange without it.

#include <boost/asio/compose.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/role.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace comove::screen {

/// A TCP stream that is encrypted or not, decided at run time, so that the code above it is
/// compiled once. Besides the operations that Beast needs, it can write a message at once: with
/// one system call and no turn of the loop. While the socket takes what it is given, a connection
/// has no buffers of its own.
class Transport {
  class Tls;

 public:
  /// What a handshake has made. Null on a plain stream.
  using Session = std::shared_ptr<Tls>;
  using Socket = boost::asio::ip::tcp::socket;
  using Status = boost::system::error_code;
  using executor_type = Socket::executor_type;

  /// Every answer to a TLS hello starts with this byte. A publisher sends it ahead to a caller that
  /// must wait for its handshake, which then knows that it has been heard.
  static constexpr char kFirstAnswerByte = 0x16;

  /// With a context it is encrypted, and the side that answers unless call() follows.
  Transport(Socket socket, boost::asio::ssl::context* context);
  Transport(Transport&&) = delete;
  ~Transport();

  /// Makes this the side that dials, and that checks the other's certificate for `host`.
  void call(const std::string& host);

  /// On the side that answers, before the handshake: kFirstAnswerByte has been sent already.
  void omit_first_byte() { omits_byte_ = true; }
  /// Whether a single byte has come so far.
  bool is_queued() const { return received_bytes_ == 1; }

  /// With these, a transport that was made plain goes on where another has ended its handshake.
  Session take_session() { return std::move(tls_); }
  void adopt(Session session);

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& socket() { return socket_; }

  /// `gate` is asked whenever input has come. If it gives a timer, the input is read only once the
  /// wait for that has ended or been cancelled.
  void set_gate(std::function<boost::asio::steady_timer*()> gate) { gate_ = std::move(gate); }

  /// Fails every operation, pending or later.
  void close();

  /// Writes `front` and then `back`, and keeps what the socket does not take for async_flush().
  /// Nothing else is written in between. Call it only while is_flushed(). `front` is not empty.
  Status write(std::string front, std::shared_ptr<const std::string> back = {});
  bool is_flushed() const { return unsent_.empty() && front_.empty(); }

  /// It comes before all else, and on a plain stream does nothing.
  template <typename Handler>
  auto async_handshake(Handler&& handler) {
    return run<void(Status)>(std::forward<Handler>(handler), [this] { return shake_hands(); });
  }

  template <typename Handler>
  auto async_flush(Handler&& handler) {
    return run<void(Status)>(std::forward<Handler>(handler), [this] { return flush(); });
  }

  template <typename Buffers, typename Handler>
  auto async_read_some(const Buffers& buffers, Handler&& handler) {
    boost::asio::mutable_buffer into;
    for (const boost::asio::mutable_buffer each : boost::beast::buffers_range_ref(buffers)) {
      if (into.size() == 0) into = each;
    }
    return run<void(Status, std::size_t)>(std::forward<Handler>(handler),
                                          [this, into] { return read(into); });
  }

  /// It ends once the socket has taken the bytes, so that closing then loses none.
  template <typename Buffers, typename Handler>
  auto async_write_some(const Buffers& buffers, Handler&& handler) {
    const auto attempt = [this, buffers, taken = std::optional<std::size_t>{}]() mutable {
      Progress progress = flush();
      if (!taken && !progress.status && !progress.wait) {
        std::string bytes =
            boost::beast::buffers_to_string(boost::beast::buffers_prefix(kMaxSend, buffers));
        taken = bytes.size();
        front_ = std::move(bytes);
        progress = flush();
      }
      progress.bytes = progress.status ? 0 : taken.value_or(0);
      return progress;
    };
    return run<void(Status, std::size_t)>(std::forward<Handler>(handler), attempt);
  }

 private:
  /// The most that is encrypted ahead of the socket, and so the most that a slow reader costs.
  static constexpr std::size_t kMaxSend = 64 << 10;

  /// The outcome of an attempt, which never blocks.
  struct Progress {
    Status status;
    std::size_t bytes = 0;
    /// What the socket must be ready for before the next. Empty if the operation has ended.
    std::optional<Socket::wait_type> wait;
  };

  /// Repeats an attempt until it ends.
  template <typename Signature, typename Attempt>
  struct Operation {
    enum class State { kBegun, kAwaitsInput, kHeld, kAwaitsRoom, kEnded };

    void operator()(auto& self, Status status = {}) {
      const State was = state;
      if (was == State::kAwaitsInput && !status) {
        transport.is_exhausted_ = false;
        if (auto* timer = transport.gate_ ? transport.gate_() : nullptr) {
          state = State::kHeld;
          return timer->async_wait(std::move(self));
        }
      }
      if (was == State::kHeld) status = {};
      if (!transport.socket_.is_open()) status = boost::asio::error::operation_aborted;
      if (was != State::kEnded) progress = status ? Progress{status} : attempt();
      if (progress.wait) {
        state = progress.wait == Socket::wait_read ? State::kAwaitsInput : State::kAwaitsRoom;
        return transport.socket_.async_wait(*progress.wait, std::move(self));
      }
      state = State::kEnded;
      // No handler is called from inside the call that was given it.
      if (was == State::kBegun) return boost::asio::post(transport.get_executor(), std::move(self));
      if constexpr (std::is_same_v<Signature, void(Status)>) {
        self.complete(Status{progress.status});
      } else {
        const Progress ended = progress;  // The call destroys this.
        self.complete(ended.status, ended.bytes);
      }
    }

    Transport& transport;
    Attempt attempt;
    State state = State::kBegun;
    Progress progress;
  };

  template <typename Signature, typename Handler, typename Attempt>
  auto run(Handler&& handler, Attempt attempt) {
    return boost::asio::async_compose<Handler, Signature>(
        Operation<Signature, Attempt>{*this, std::move(attempt)}, handler, socket_);
  }

  Progress shake_hands();
  Progress read(boost::asio::mutable_buffer into);
  Progress flush();
  /// These two go to the socket itself. What it does not take joins `unsent_`.
  Progress receive(boost::asio::mutable_buffer into);
  Progress send(std::string_view bytes);

  Socket socket_;
  Session tls_;
  std::function<boost::asio::steady_timer*()> gate_;
  /// The last read emptied the socket, so another would be in vain until it is readable.
  bool is_exhausted_ = false;
  bool omits_byte_ = false;
  std::size_t received_bytes_ = 0;
  /// Bytes for the socket. Then comes the rest of the message, which has yet to be encrypted.
  std::string unsent_;
  std::string front_;
  std::shared_ptr<const std::string> back_;
  std::size_t taken_ = 0;
};

/// Beast finds these two by their names. A WebSocket's closing frames already mark the end of the
/// data, so TLS needs no farewell of its own.
inline void beast_close_socket(Transport& transport) { transport.close(); }

template <typename Handler>
void async_teardown(boost::beast::role_type role, Transport& transport, Handler&& handler) {
  boost::beast::websocket::async_teardown(role, transport.socket(), std::forward<Handler>(handler));
}

using WebSocket = boost::beast::websocket::stream<Transport>;

/// For both ends. Each message is compressed by itself, so that all screens can get the same bytes.
boost::beast::websocket::permessage_deflate deflate_options();

}  // namespace comove::screen
