#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <memory>

#include "runtime/link.hpp"
#include "runtime/metrics.hpp"
#include "system/tcp_link.hpp"

namespace comove {

/// The node's end of a link that has just moved to the loop `away`, which another thread runs. That
/// thread reads, decrypts and parses ahead, by a bounded amount, and it encrypts and writes.
/// Handlers are still called on the loop `home`, and `metrics` are used only there.
std::unique_ptr<Link> make_threaded_link(std::unique_ptr<MovableLink> moved,
                                         boost::asio::io_context& home,
                                         boost::asio::io_context& away, Metrics& metrics);

}  // namespace comove
