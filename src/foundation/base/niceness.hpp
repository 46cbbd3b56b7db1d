#pragma once

namespace comove {

/// So many steps stand for the idle class. Its threads run only on cores that nothing else wants,
/// and unlike nice ones, they leave those cores looking free to a thread that wakes.
inline constexpr int kIdleSteps = 40;

/// Puts the calling thread this many steps of `nice` below the priority that the process began
/// with, unless it is lower already. There is no way back. A crew's threads follow those whom they
/// work for.
void give_way(int steps);

/// The most that the calling thread has passed to give_way().
int steps_given();

}  // namespace comove
