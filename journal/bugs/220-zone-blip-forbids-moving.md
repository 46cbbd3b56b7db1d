# After a short loss of a zone, the cluster could not move to other addresses

**Found by.** A model tester of release 0.6.0.

**It showed.** A zone was away for 4 s. Later all gateways were started on other ports, and showed `no seat`.

**Cause.** Only a roster with serial 0 could move, and each excuse and recall raised the serial.

**Fix.** Excuses are [no longer in the roster](../pledges.md). For logs of 0.6.0, a roster may move if no seat has changed hands, and an entry whose roster moves no seat is void, since it names the old addresses.

**Test.** `tests/unit/log/roster_test.cpp`, `ALogWhoseSeatsNeverChangedHandsMovesWithItsFileWhateverItsSerial`.

**Cost.** None.
