# Another day's quotes were taken for copies

**Found by.** A model tester of release 0.4.0 (sealing).

**It showed.** After a change of leader, an earlier day under the same name was acknowledged whole, and not stored.

**Cause.** Only the leader that took a quote could compare a copy with it.

**Fix.** The ledger keeps an outline of each run in up to 64 stretches, each with the span of its times and the hash of one quote (`twin_stretches`). The spans are exact, so a true copy never fails.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `AnotherSourceUnderTheSameNumbersIsNotTakenForCopiesByALaterLeader`.

**Cost.** About 35 bytes in each record of twins, and 3 KB for each run.

A hash of every quote would be exact, but is 1 MB in each checkpoint for every second of a busy line. So a new leader still misses a single old copy whose price alone differs.
