// Columns of numbers with one width in bits, and patches for the few that need more.
//
//   width    1 byte, from 0 to 56. Its top bit says that patches follow.
//   numbers  The low `width` bits of each, least significant first, filled up to a whole byte.
//   patches  Their count in 4 bytes, a column of how many numbers each skips, and a column of the
//            bits above `width`.
//
// Neither direction has a branch that depends on a number, as varints do.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace comove {

void append_bit_column(std::span<const std::uint64_t> numbers, std::string& bytes);

/// Fills `numbers` from the start of `bytes`, and drops the column from those. Returns false if it
/// is damaged.
[[nodiscard]] bool take_bit_column(std::string_view& bytes, std::span<std::uint64_t> numbers);

}  // namespace comove
