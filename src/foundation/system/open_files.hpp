#pragma once

#include <cstddef>

namespace comove {

/// Raises the process's limit on open files as far as it may go. Returns how many of `wanted`
/// sockets fit under it, with room left for the process's other needs. Opening those will not wait
/// for the kernel to make room.
std::size_t reserve_sockets(std::size_t wanted);

}  // namespace comove
