#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace comove {

/// A free port on loopback that the kernel gives to nobody else while this lives, so that tests can
/// run side by side. It is bound but does not listen: the test may listen on it, and until it does,
/// callers are refused.
class HeldPort {
 public:
  using Tcp = boost::asio::ip::tcp;

  HeldPort() {
    socket_.set_option(Tcp::socket::reuse_address(true));
    socket_.bind({boost::asio::ip::address_v4::loopback(), 0});
  }

  Tcp::endpoint endpoint() const { return socket_.local_endpoint(); }
  std::uint16_t port() const { return endpoint().port(); }

 private:
  boost::asio::io_context io_;
  Tcp::socket socket_{io_, Tcp::v4()};
};

}  // namespace comove
