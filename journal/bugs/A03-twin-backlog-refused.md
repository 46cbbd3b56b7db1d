# A cut-off twin's backlog was refused for good

**Found by.** A model reviewer of release 0.4.0.

**It showed.** Producers were cut off for 8 s while twin B joined at the live position. 5.5 s of what twin A had kept was refused.

**Cause.** The line went on without the numbers, and could never take them.

**Fix.** They stay a hole, which any twin fills. See [A02](A02-twin-acknowledged-not-stored.md).

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `WhatWasKeptWhileCutOffIsStoredAfterATwinHasJoinedAtTheLivePosition`.

**Cost.** None beyond that of A02.
