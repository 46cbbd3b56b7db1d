#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace comove::risk {

struct Position {
  /// The symbol_key() of its instrument.
  std::uint64_t key = 0;
  double value = 0;
  std::string_view symbol;

  bool operator==(const Position&) const = default;
};
/// In rising order of key. Through aliases, several may have the same.
using Positions = std::vector<Position>;
using PositionsPtr = std::shared_ptr<const Positions>;

/// A position's new value, which counts for the versions after `after`.
struct NewValue {
  Version after;
  std::uint64_t key = 0;
  double value = 0;
};

/// What has to be added to `from` to give `to`. These have no symbols.
Positions difference(const Positions& from, const Positions& to);

/// The positions once those trades are made, in that order. New ones have no symbols.
Positions traded(Positions positions, std::span<const NewValue> trades);

}  // namespace comove::risk
