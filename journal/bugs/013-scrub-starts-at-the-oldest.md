# The scrub began at the oldest segment at every start

**Found by.** A model that tested the log.

**How it showed.** A gateway that restarted more often than a pass takes never found damage in its newest
segments.

**Cause.** The scrub's place was kept only in memory.

**Fix.** The first pass starts at a random entry, which needs no file and covers all entries alike. Before a
replacement every file is read at full speed.

**Test.** `AReplicaThatRestartsOftenStillFindsDamageInItsNewestSegment` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** None that was seen.

**Also.** The rate is still 8 MiB/s, so a log that grows faster is never read to its end, except before a
replacement. Reads still go through the page cache.
