#pragma once

#include <cstdint>

namespace comove::wire {

/// A restored log goes on at a multiple of this, beyond any id that its lost end can have given.
inline constexpr std::uint64_t kGroupIdBlock = 10'000;

}  // namespace comove::wire
