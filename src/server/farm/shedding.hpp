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

/// A market this wide keeps whole machines busy, and nice threads on every core would still make
/// its groups half as late again (journal/wide-markets.md). Its nodes need machines that no other
/// program fills.
inline constexpr std::uint32_t kLeastInstrumentsToIdle = 25'000;

/// For a node's loop, which must go on answering, before it does work on a graph of that size.
inline void let_loop_shed(Shed work, std::uint32_t instruments) {
  if (instruments >= kLeastInstrumentsToShed) give_way(static_cast<int>(work));
}

/// The same for a lane that does only such work.
inline void let_shed(Shed work, std::uint32_t instruments) {
  let_loop_shed(work, instruments);
  if (instruments >= kLeastInstrumentsToIdle) give_way(kIdleSteps);
}

}  // namespace comove
