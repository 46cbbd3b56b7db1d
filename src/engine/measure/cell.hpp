#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

/// A cell is a number between -2 and 2 in one byte: a sign, four bits of exponent and three of
/// mantissa. It is the finer the nearer the number is to 0. A number is cut off to those bits, and
/// a cell stands for the middle of all that give it. So that is off by at most kRelativeError
/// times the power of two at or below its size, plus kAbsoluteError.
namespace comove::cell {

inline constexpr float kLimit = 2;
inline constexpr float kRelativeError = 0x1p-4;
inline constexpr float kAbsoluteError = 0x1.2p-15;

/// A cell, extended by its sign and moved left by kShift, gives the bits kOwnBits of a float. The
/// others are kSharedBits.
inline constexpr int kShift = 20;
inline constexpr std::uint32_t kOwnBits = 0x87f0'0000;
inline constexpr std::uint32_t kSharedBits = 0x3808'0000;

/// A number beyond kLimit gives the last cell on its side.
[[gnu::always_inline]] inline std::int8_t from(float number) {
  constexpr std::int32_t kLeast = kSharedBits >> kShift;
  const auto bits = std::bit_cast<std::int32_t>(number);
  const std::int32_t size = ((bits & INT32_MAX) >> kShift) - kLeast;
  return static_cast<std::int8_t>(std::min(std::max(size, 0), 127) | (bits >> 24 & 128));
}

}  // namespace comove::cell
