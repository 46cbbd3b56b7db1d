#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>

#include "runtime/env.hpp"

namespace comove {

/// The order in which callers that wait are passed on.
enum class Serve {
  kInTurn,
  /// For callers that are costly to greet. In turn, a long queue would bring only those that are
  /// about to give up and call again, and would never shrink. Any that has hung up is dropped.
  kNewestFirst,
};

/// Accepts connections until the handle is dropped, riding out a shortage of descriptors. It
/// listens on the address if that is a number or "localhost", and on every interface if it is
/// another name, which a machine often resolves differently from its peers. Throws Error if the
/// port cannot be had.
[[nodiscard]] Handle listen_tcp(boost::asio::io_context& io, const Address& address,
                                std::function<void(boost::asio::ip::tcp::socket)> on_accept,
                                Serve order = Serve::kInTurn);

/// Whether listening on it means listening on every interface, as for a name.
bool listens_everywhere(const Address& address);

}  // namespace comove
