#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <optional>

#include "http/peer.hpp"

namespace comove::http {

/// A connection that has been accepted, and that belongs to no thread yet.
class Caller {
 public:
  using Socket = screen::Transport::Socket;

  /// It is in `count` until it closes.
  Caller(Socket accepted, const boost::asio::ip::tcp& protocol, std::atomic<std::size_t>& count);
  Caller(Caller&&) = delete;
  ~Caller();

  bool is_there() const { return Presence{descriptor_}.is_there(); }

  /// Tells it that it is waiting for its handshake, by the first byte of our answer.
  void reassure();
  bool is_reassured() const { return is_reassured_; }

  /// Its socket, on that executor. Empty if it cannot be served.
  std::optional<Socket> lend(const Socket::executor_type& executor);
  /// Takes the socket back, with the session of its handshake. False if it has closed.
  bool take_back(screen::Transport& transport);

  /// Null if it cannot be served.
  std::shared_ptr<Peer> seat(boost::asio::io_context& io);

 private:
  boost::asio::ip::tcp protocol_;
  int descriptor_ = -1;
  bool is_reassured_ = false;
  screen::Transport::Session session_;
  Handle place_;
};

}  // namespace comove::http
