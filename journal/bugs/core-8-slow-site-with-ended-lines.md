# A site with a slow clock lost the last quotes of its ended lines

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** They counted late, though the clock was only 0.9 s behind.

**Cause.** With no running line, its pulses did not count as being heard.

**Fix.** They do while it holds prices for a version that the other lines have passed.

**Test.** `ASiteWhoseClockIsBehindIsWaitedForAfterItsLinesHaveEnded` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
