#include "system/tcp_listener.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "base/error.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

/// Further callers stay in the kernel's queue, but for one in each turn. It is half of the
/// strangers that a node keeps, or those that a caller has overtaken would push it out of these.
constexpr std::size_t kMaxWaiting = 4096;
constexpr int kSortedPerTurn = 64;

tcp::endpoint endpoint_of(const Address& address) {
  if (address.host == "localhost") return {asio::ip::address_v4::loopback(), address.port};
  boost::system::error_code is_name;
  const auto number = asio::ip::make_address(address.host, is_name);
  return {is_name ? asio::ip::address_v4::any() : number, address.port};
}

class Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(asio::io_context& io, const Address& address, std::function<void(tcp::socket)> on_accept,
           CanWait can_wait)
      : acceptor_(io, endpoint_of(address)),
        protocol_(endpoint_of(address).protocol()),
        pause_(io),
        on_accept_(std::move(on_accept)),
        can_wait_(can_wait) {}
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener() {
    for (const int caller : waiting_) ::close(caller);
  }

  void accept() {
    acceptor_.async_accept([alive = weak_from_this()](auto error, tcp::socket socket) {
      const auto self = alive.lock();
      if (!self) return;
      if (error) return self->accept_later();
      if (self->can_wait_ != nullptr) self->sort_backlog();
      self->accept();
      self->on_accept_(std::move(socket));
    });
  }

 private:
  /// Looking at a caller takes a fraction of the time that setting it up does.
  void sort_backlog() {
    for (int i = 0; i < kSortedPerTurn && waiting_.size() < kMaxWaiting; ++i) {
      const int caller = ::accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
      if (caller < 0) return;
      std::array<char, 4096> first;
      const ssize_t bytes = ::recv(caller, first.data(), first.size(), MSG_PEEK | MSG_DONTWAIT);
      if (bytes > 0 && can_wait_({first.data(), static_cast<std::size_t>(bytes)})) {
        waiting_.push_back(caller);
      } else {
        waiting_.push_front(caller);
      }
      if (waiting_.size() == 1) hand_on_soon();
    }
  }

  void hand_on_soon() {
    asio::post(acceptor_.get_executor(), [alive = weak_from_this()] {
      if (const auto self = alive.lock()) self->hand_on();
    });
  }

  void hand_on() {
    const int caller = waiting_.front();
    waiting_.pop_front();
    if (!waiting_.empty()) hand_on_soon();
    tcp::socket socket(acceptor_.get_executor());
    boost::system::error_code error;
    socket.assign(protocol_, caller, error);  // NOLINT(bugprone-unused-return-value)
    error ? void(::close(caller)) : on_accept_(std::move(socket));
  }

  void accept_later() {
    pause_.expires_after(50ms);
    pause_.async_wait([alive = weak_from_this()](auto) {
      if (const auto self = alive.lock()) self->accept();
    });
  }

  tcp::acceptor acceptor_;
  tcp protocol_;
  asio::steady_timer pause_;
  std::function<void(tcp::socket)> on_accept_;
  CanWait can_wait_;
  /// Descriptors of callers, of which one is handed on in each turn of the loop.
  std::deque<int> waiting_;
};

}  // namespace

bool listens_everywhere(const Address& address) {
  return endpoint_of(address).address().is_unspecified();
}

Handle listen_tcp(asio::io_context& io, const Address& address,
                  std::function<void(tcp::socket)> on_accept, CanWait can_wait) try {
  auto listener = std::make_shared<Listener>(io, address, std::move(on_accept), can_wait);
  listener->accept();
  return listener;
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen on {}: {}", to_string(address), error.code().message());
}

}  // namespace comove
