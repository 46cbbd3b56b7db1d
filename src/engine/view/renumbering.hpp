#pragma once

#include <vector>

#include "view/window.hpp"

namespace comove {

inline constexpr Vertex kHasNoSlot = UINT32_MAX;

/// For each slot of `from`, the one that its holder has in `to`, or kHasNoSlot. A slot's number
/// means nothing outside its own window, so whatever is kept for a later one goes through this.
std::vector<Vertex> follow_slots(const Symbols& from, const Symbols& to);

}  // namespace comove
