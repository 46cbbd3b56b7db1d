#pragma once

#include <cstdint>

#include "base/niceness.hpp"

namespace comove {

/// A machine that is short of cores delays the farm first and then the whole graphs, which then
/// skip versions, so that the log and the live groups keep their pace. These are steps of `nice`.
enum class Shed : std::uint8_t { kGraphs = 8, kFarm = 12 };

/// A smaller graph takes a tenth of a core at most, so delaying it frees nothing, and would only
/// let the machine's other programs hold it up (journal/shedding.md).
inline constexpr std::uint32_t kLeastInstrumentsToShed = 10'000;

/// For a thread that does only such work, before it does some on a graph of that size.
inline void let_shed(Shed work, std::uint32_t instruments) {
  if (instruments >= kLeastInstrumentsToShed) give_way(static_cast<int>(work));
}

}  // namespace comove
