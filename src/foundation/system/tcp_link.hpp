#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>

#include "runtime/link.hpp"
#include "runtime/metrics.hpp"

namespace comove {

/// Links over TCP, inside TLS unless `tls` is null. Their messages and bytes, before encryption,
/// are counted in `metrics`, which must outlive them.
std::unique_ptr<Link> dial_tcp(boost::asio::io_context& io, boost::asio::ssl::context* tls,
                               Metrics& metrics, const Address& address);
std::unique_ptr<Link> adopt_tcp(boost::asio::ip::tcp::socket socket, boost::asio::ssl::context* tls,
                                Metrics& metrics);

}  // namespace comove
