# A slow `LogFollower` lost results with no notice

**Found by.** A model tester of the connectors.

**It showed.** 329 of 700 came.

**Cause.** It filled gaps only among the newest `recent_results`, by default 1.

**Fix.** Unless it is given that number or takes steps, it fetches every gap, 1,024 steps at a time.

**Test.** `tests/sim/gateway/read_test.cpp`, `AreAllMadeUpForByDefault`.

**Cost.** None.
