#pragma once

#include <cstdint>

namespace comove {

/// About how many packets a quiet TCP socket has lost, either way: those that it had to send again,
/// and those that arrived behind a gap. 0 if the kernel does not say.
std::uint64_t count_lost_packets(int socket);

}  // namespace comove
