# The scrub began at the oldest segment at every start

**Found by.** A model that tested the log.

**How it showed.** A gateway that restarted more often than a pass takes never found damage in its newest
segments.

**Cause.** The scrub's place was kept only in memory.

**Fix.** The first pass starts at a random entry, which needs no file and covers all entries alike. Before a
replacement every file is read at full speed.

**Test.** `AReplicaThatRestartsOftenStillFindsDamageInItsNewestSegment` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** None that was seen.

## It could not keep up, and passed over `earlier-*` files

**Found by.** Models that read the history and the journal.

**Cause.** The rate was 8 MiB/s whatever the log's, so a pass never reached the end of a faster log. The shelf had no pass, and
no note of damage.

**Fix.** For each byte that is sealed the scrub reads one more, with only 2 ms between those reads. Shelved segments have a
pass, count in `status`, and are repaired like any other, also from a peer's shelf.

**Tests.** The first two in `tests/sim/log/upkeep_test.cpp`.

**Cost.** Until a pass has reached the end, a gateway reads as much as it writes on top of the 8 MiB/s. That was not timed.

**Not done.** Reads go through the page cache. Damage in a shelved segment that no peer has is only reported.
