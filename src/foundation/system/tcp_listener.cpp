#include "system/tcp_listener.hpp"

#include <boost/asio/steady_timer.hpp>

#include "base/error.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

tcp::endpoint endpoint_of(const Address& address) {
  if (address.host == "localhost") return {asio::ip::address_v4::loopback(), address.port};
  boost::system::error_code is_name;
  const auto number = asio::ip::make_address(address.host, is_name);
  return {is_name ? asio::ip::address_v4::any() : number, address.port};
}

class Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(asio::io_context& io, const Address& address, std::function<void(tcp::socket)> on_accept)
      : acceptor_(io, endpoint_of(address)), pause_(io), on_accept_(std::move(on_accept)) {}

  void accept() {
    acceptor_.async_accept([alive = weak_from_this()](auto error, tcp::socket socket) {
      const auto self = alive.lock();
      if (!self) return;
      if (error) return self->accept_later();
      self->accept();
      self->on_accept_(std::move(socket));
    });
  }

 private:
  void accept_later() {
    pause_.expires_after(50ms);
    pause_.async_wait([alive = weak_from_this()](auto) {
      if (const auto self = alive.lock()) self->accept();
    });
  }

  tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  std::function<void(tcp::socket)> on_accept_;
};

}  // namespace

bool listens_everywhere(const Address& address) {
  return endpoint_of(address).address().is_unspecified();
}

Handle listen_tcp(asio::io_context& io, const Address& address,
                  std::function<void(tcp::socket)> on_accept) try {
  auto listener = std::make_shared<Listener>(io, address, std::move(on_accept));
  listener->accept();
  return listener;
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen on {}: {}", to_string(address), error.code().message());
}

}  // namespace comove
