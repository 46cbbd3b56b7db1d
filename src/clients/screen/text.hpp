#pragma once

#include <string>

#include "screen/message.hpp"

namespace comove::screen {

/// A result, skip or stale message for a person at a terminal, as whole lines. Control characters
/// in symbols and reasons are replaced, so that a feed cannot drive the terminal.
std::string to_text(const Message& message);

}  // namespace comove::screen
