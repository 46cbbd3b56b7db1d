#pragma once

#include <string_view>

namespace comove::wire {

/// Throws Error if the message would cost much more to parse than the largest batch does. Its
/// length does not tell, since two bytes can stand for an object of hundreds.
void check_client_frame(std::string_view message);

}  // namespace comove::wire
