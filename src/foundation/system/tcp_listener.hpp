#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <string_view>

#include "runtime/env.hpp"

namespace comove {

/// Says by its first bytes whether a caller may be overtaken when many have called at once.
using CanWait = bool (*)(std::string_view first_bytes);

/// Accepts connections until the handle is dropped, riding out a shortage of descriptors. It
/// listens on the address if that is a number or "localhost", and on every interface if it is
/// another name, which a machine often resolves differently from its peers. Throws Error if the
/// port cannot be had.
[[nodiscard]] Handle listen_tcp(boost::asio::io_context& io, const Address& address,
                                std::function<void(boost::asio::ip::tcp::socket)> on_accept,
                                CanWait can_wait = nullptr);

/// Whether listening on it means listening on every interface, as for a name.
bool listens_everywhere(const Address& address);

}  // namespace comove
