#include "system/tcp_listener.hpp"

#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "base/error.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

/// Beyond this, the caller that has waited longest is dropped.
constexpr std::size_t kMaxWaiting = 1024;

bool has_hung_up(tcp::socket& socket) {
  pollfd watched{.fd = socket.native_handle(), .events = POLLRDHUP};
  return ::poll(&watched, 1, 0) > 0;
}

tcp::endpoint endpoint_of(const Address& address) {
  if (address.host == "localhost") return {asio::ip::address_v4::loopback(), address.port};
  boost::system::error_code is_name;
  const auto number = asio::ip::make_address(address.host, is_name);
  return {is_name ? asio::ip::address_v4::any() : number, address.port};
}

class Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(asio::io_context& io, const Address& address, std::function<void(tcp::socket)> on_accept,
           Serve order)
      : acceptor_(io, endpoint_of(address)),
        pause_(io),
        on_accept_(std::move(on_accept)),
        order_(order) {
    acceptor_.non_blocking(true);
  }

  void accept() {
    acceptor_.async_accept([alive = weak_from_this()](auto error, tcp::socket socket) {
      const auto self = alive.lock();
      if (!self) return;
      if (error) return self->accept_later();
      self->accept();
      if (self->order_ == Serve::kInTurn) return self->on_accept_(std::move(socket));
      self->keep_waiting(std::move(socket));
      self->serve_soon();
    });
  }

 private:
  void keep_waiting(tcp::socket socket) {
    if (waiting_.size() == kMaxWaiting) waiting_.pop_front();
    waiting_.push_back(std::move(socket));
  }

  /// One caller in each turn of the loop, so that those that are being greeted can finish.
  void serve_soon() {
    if (waiting_.empty() || std::exchange(is_serving_, true)) return;
    asio::post(acceptor_.get_executor(), [alive = weak_from_this()] {
      if (const auto self = alive.lock()) self->serve_newest();
    });
  }

  void serve_newest() {
    is_serving_ = false;
    boost::system::error_code error;
    for (std::size_t taken = 0; taken < kMaxWaiting && !error; ++taken) {
      if (tcp::socket socket = acceptor_.accept(error); !error) keep_waiting(std::move(socket));
    }
    tcp::socket newest = std::move(waiting_.back());
    waiting_.pop_back();
    if (!has_hung_up(newest)) on_accept_(std::move(newest));
    serve_soon();
  }

  void accept_later() {
    pause_.expires_after(50ms);
    pause_.async_wait([alive = weak_from_this()](auto) {
      if (const auto self = alive.lock()) self->accept();
    });
  }

  tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  std::function<void(tcp::socket)> on_accept_;
  Serve order_;
  std::deque<tcp::socket> waiting_;
  bool is_serving_ = false;
};

}  // namespace

bool listens_everywhere(const Address& address) {
  return endpoint_of(address).address().is_unspecified();
}

Handle listen_tcp(asio::io_context& io, const Address& address,
                  std::function<void(tcp::socket)> on_accept, Serve order) try {
  auto listener = std::make_shared<Listener>(io, address, std::move(on_accept), order);
  listener->accept();
  return listener;
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen on {}: {}", to_string(address), error.code().message());
}

}  // namespace comove
