#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

/// A cell is a number within kLimit of 0 in one byte: its sign, and its size plus kOffset as three
/// bits of exponent and four of mantissa. It is the finer the nearer the number is to 0. That sum
/// is cut off to those bits, and a cell stands for the middle of all that give it. So it is off by
/// at most kRelativeError times the power of two at or below the sum, plus kAbsoluteError.
namespace comove::cell {

inline constexpr float kOffset = 0x1p-7;
inline constexpr float kLimit = 2 - kOffset;
inline constexpr float kRelativeError = 0x1p-5;
/// The rounding of the sum.
inline constexpr float kAbsoluteError = 0x1p-23;

/// A cell, extended by its sign and moved left by kShift, gives the bits kOwnBits of a float: the
/// sum with the number's sign. The others are kSharedBits.
inline constexpr int kShift = 19;
inline constexpr std::uint32_t kOwnBits = 0x83f8'0000;
inline constexpr std::uint32_t kSharedBits = 0x3c04'0000;

/// A number beyond kLimit gives the last cell on its side.
[[gnu::always_inline]] inline std::int8_t from(float number) {
  constexpr std::int32_t kLeast = kSharedBits >> kShift;
  const auto bits = std::bit_cast<std::int32_t>(number);
  const std::int32_t size =
      (std::bit_cast<std::int32_t>(std::abs(number) + kOffset) >> kShift) - kLeast;
  return static_cast<std::int8_t>(std::min(size, 127) | (bits >> 24 & 128));
}

}  // namespace comove::cell
