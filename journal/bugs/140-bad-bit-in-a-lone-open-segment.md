# One bad bit discarded every later entry of a lone gateway

**Found by.** A model that tried the suspects in the journal.

**How it showed.** The open segment was cut at the damage, though the checkpoint covered what followed. `feed`
then called 2,000 missing quotes stored.

**Cause.** Damage anywhere was taken for a torn end.

**Fix.** Recovery looks for sound entries beyond the damage. A lone gateway keeps them as far as its
checkpoint covers the damaged ones, which become barriers. On any gateway the damaged part is set aside before
the file is rewritten.

**Test.** `ABadBitInALoneOpenSegmentCostsOneEntryAtMost` and the next in `tests/sim/log/only_copy_test.cpp`.

**Cost.** None that was seen.

**Also.** A backup with such a bit lost as much when it was restored to three gateways, which cannot know at
start-up that no peer has the entries. Their leader now appends the sound ones again, where it put barriers. The damaged entry itself is lost, and its line's cursor still counts it. `export quotes` warns of
it.

## `feed` still called a lost entry's quotes stored

**Cause.** The cursor is in the checkpoint, which outlives the entry.

**Fix.** The log counts its losses: entries that became barriers, and sealed segments that a single gateway cannot repair. A
bookmark holds the count at which it was written. If that has changed, `feed` sends the rest of the file, says that the earlier quotes
may not be stored, and exits with 1.

| Option | Against |
|---|---|
| Take the cursor back | Nobody knows whose entry it was, so every line would store its quotes twice. |
| Try each bit against the checksum | It mends one bit and no sector, in time that grows with the entry's square. |
| Have `feed` look for its quotes in the log | That needs the view token and a read of the whole log, and retention looks the same. |

**Tests.** `tests/operations/test_lost_entries.py`, and `ALoneReplicaCountsEachLossOnceAndForGood` in `tests/sim/log/upkeep_test.cpp`.

**Cost.** Every file from before the loss gets that answer, for good, whether or not it was hit. The quotes themselves are gone with
their only copy. Other producers' cursors still count them.

## A segment that came back still counted as lost (fixesE-7)

**Found by** a model that tested this fix. A segment was away for 12 s, and `feed` exited with 1 for good.

**Fix.** The list of losses takes an event when a segment is whole again, and `feed` compares the place of the newest loss that stands. A count
that fell would have hidden the next loss. After a restart the gateway tries the listed segments again.

**Test.** `ASegmentThatComesBackIsNoLossAndALaterOneIsNew`, beside the other.

**Cost.** A `feed` that resumes while the segment is away still marks its file as in doubt for good.
