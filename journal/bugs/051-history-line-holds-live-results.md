# History for sealed windows held every live result

**Found by.** A model that tested sealing.

**How it showed.** Last week's quotes, one batch a second, stopped all results for as long as they came.

**Cause.** A backfilling line was waited for whenever it had stored something in the last 5 s.

**Fix.** Beside a timely line, one whose newest time is already sealed is treated as behind: waited for once,
and then named. A site judges that by the main log's newest version.

**Test.** `HistoryThatIsAllLateHoldsNoLiveWindowForLong` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** Such a line is named, and its quotes are late, until it has caught up.

**Also.** The first version also gave up on a line beside one that had been timely and then stopped, which an
older test rightly forbids.
