#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sim/world/world.hpp"

namespace comove::sim {

/// The ways in which a machine is slow but alive.
enum class Ailment : std::uint8_t {
  /// It stands still for 2 to 20 ms at a time, a quarter of the time, as when its host steals.
  kStalls,
  /// It stands still for 450 ms of every 500, as when its quota of processor time is used up.
  kStarves,
  /// Each of its jobs that syncs takes 30 to 300 ms longer.
  kSlowDisk,
  /// One frame in fifty, to it or from it, must be sent again.
  kLoses,
  /// It is cut off for 0.3 to 2.5 s at a time, and back for 0.5 to 3 s.
  kFlaps,
};

inline constexpr std::array kAilments{Ailment::kStalls, Ailment::kStarves, Ailment::kSlowDisk,
                                      Ailment::kLoses, Ailment::kFlaps};

std::string_view to_string(Ailment ailment);

/// Begins at once, and is over after `duration`, whatever restarts meanwhile. The hosts suffer in
/// step, as the nodes of one machine would.
void afflict(World& world, Ailment ailment, const std::vector<std::string>& hosts,
             Duration duration);

}  // namespace comove::sim
