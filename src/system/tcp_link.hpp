#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>

#include "runtime/link.hpp"

namespace comove {

/// Links over TCP, inside TLS unless `tls` is null.
std::unique_ptr<Link> dial_tcp(boost::asio::io_context& io, boost::asio::ssl::context* tls,
                               const Address& address);
std::unique_ptr<Link> adopt_tcp(boost::asio::ip::tcp::socket socket,
                                boost::asio::ssl::context* tls);

}  // namespace comove
