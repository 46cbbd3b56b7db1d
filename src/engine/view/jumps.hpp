#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace comove {

/// A change of price that counts in moves and charts, and in no correlation.
struct Jump {
  /// The instrument's symbol_key().
  std::uint64_t key = 0;
  /// A Growth, from view/moves.hpp.
  std::int64_t value = 0;
};

/// In rising order of key, one for each. Null if there are none.
using Jumps = std::shared_ptr<const std::vector<Jump>>;

/// `earlier` with `more` added. Those may be in any order.
Jumps add_jumps(const Jumps& earlier, std::vector<Jump> more);

/// 0 if the instrument has none.
std::int64_t jump_of(const Jumps& jumps, std::uint64_t key);

}  // namespace comove
