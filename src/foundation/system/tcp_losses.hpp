#pragma once

#include <cstdint>

namespace comove {

/// How many packets of a TCP socket have been sent again, but for those that turned out to have
/// arrived the first time. 0 if the kernel does not say.
std::uint64_t count_lost_packets(int socket);

}  // namespace comove
