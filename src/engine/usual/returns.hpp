#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace comove::usual {

/// As the views clamp a one-step return at a step of up to an hour.
constexpr std::int32_t clamped(std::int32_t value) {
  constexpr std::int32_t kLimit = 1'000'000;
  return std::clamp(value, -kLimit, kLimit);
}

/// A return to eight significant bits: the upper half of a float.
using Packed = std::uint16_t;

/// Halves round away from zero.
constexpr Packed pack(std::int32_t value) {
  return (std::bit_cast<std::uint32_t>(static_cast<float>(value)) + 0x8000) >> 16;
}

constexpr float unpack(Packed packed) { return std::bit_cast<float>(std::uint32_t{packed} << 16); }

}  // namespace comove::usual
