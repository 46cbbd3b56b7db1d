#pragma once

#include <boost/json/object.hpp>
#include <string>

#include "screen/message.hpp"

namespace comove::screen {

/// A result, skip or stale message for a person at a terminal, as whole lines. Control characters
/// in symbols and reasons are replaced, so that a feed cannot drive the terminal.
std::string to_text(const Message& message);

/// The same for one event.
std::string event_text(const boost::json::object& event);

}  // namespace comove::screen
