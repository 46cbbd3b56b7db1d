#pragma once

#include <utility>  // Asio 1.81 uses std::exchange without it.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/role.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <memory>

namespace comove::screen {

/// A TCP stream that is encrypted or not, decided at run time, so that the code above it is
/// compiled once. It must not be moved while an operation is under way.
class Transport {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Tls = boost::asio::ssl::stream<Socket&>;
  using executor_type = Socket::executor_type;

  /// With a context, the caller must complete the handshake on tls() first.
  Transport(Socket socket, boost::asio::ssl::context* context)
      : socket_(std::make_unique<Socket>(std::move(socket))),
        tls_(context != nullptr ? std::make_unique<Tls>(*socket_, *context) : nullptr) {}

  executor_type get_executor() { return socket_->get_executor(); }
  Socket& socket() { return *socket_; }

  /// Null on a plain stream.
  Tls* tls() { return tls_.get(); }

  /// Fails every operation, pending or later.
  void close() {
    boost::system::error_code ignored;
    socket_->close(ignored);  // NOLINT(bugprone-unused-return-value)
  }

  template <typename Buffers, typename Handler>
  auto async_read_some(const Buffers& buffers, Handler&& handler) {
    return tls_ ? tls_->async_read_some(buffers, std::forward<Handler>(handler))
                : socket_->async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  auto async_write_some(const Buffers& buffers, Handler&& handler) {
    return tls_ ? tls_->async_write_some(buffers, std::forward<Handler>(handler))
                : socket_->async_write_some(buffers, std::forward<Handler>(handler));
  }

 private:
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<Tls> tls_;
};

/// Beast finds these two by their names. A WebSocket's closing frames already mark the end of the
/// data, so TLS needs no farewell of its own.
inline void beast_close_socket(Transport& transport) { transport.close(); }

template <typename Handler>
void async_teardown(boost::beast::role_type role, Transport& transport, Handler&& handler) {
  boost::beast::websocket::async_teardown(role, transport.socket(), std::forward<Handler>(handler));
}

/// Without compression, which would encode each result once for every screen.
using WebSocket = boost::beast::websocket::stream<Transport, false>;

}  // namespace comove::screen
