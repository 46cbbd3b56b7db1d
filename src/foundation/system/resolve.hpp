#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <string>
#include <utility>

#include "runtime/link.hpp"

namespace comove {

/// As `resolver.async_resolve()`. Asio has one thread for all lookups, which a silent name server
/// holds for seconds each time, so a number does not go through it, and cannot be cancelled.
void resolve(boost::asio::ip::tcp::resolver& resolver, const Address& address, auto done) {
  using Resolver = boost::asio::ip::tcp::resolver;
  const std::string port = std::to_string(address.port);
  boost::system::error_code is_name;
  const auto number = boost::asio::ip::make_address(address.host, is_name);
  if (is_name) {
    return resolver.async_resolve(address.host, port, Resolver::numeric_service, std::move(done));
  }
  boost::asio::post(
      resolver.get_executor(),
      [done = std::move(done), found = Resolver::results_type::create(
                                   {number, address.port}, address.host, port)]() mutable {
        done(boost::system::error_code(), found);
      });
}

}  // namespace comove
