#pragma once

namespace comove {

/// Puts the calling thread this many steps of `nice` below the priority that the process began
/// with, unless it is lower already. There is no way back. A crew's threads follow those whom they
/// work for.
void give_way(int steps);

/// The most that the calling thread has passed to give_way().
int steps_given();

}  // namespace comove
