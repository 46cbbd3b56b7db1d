#pragma once

#include <utility>  // Asio 1.81 uses std::exchange without it.

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <vector>

#include "runtime/link.hpp"

namespace comove {

using OnResolved =
    std::function<void(boost::system::error_code, std::vector<boost::asio::ip::tcp::endpoint>)>;

/// Calls `done` later, on the executor's loop, unless that is destroyed first. Call it from there.
///
/// A silent name server holds a lookup for many seconds, and it cannot be cancelled. So each name
/// is looked up on a thread of its own, which nothing waits for, and all who ask for that name
/// meanwhile share the answer.
void resolve(const boost::asio::any_io_executor& executor, const Address& address, OnResolved done);

}  // namespace comove
