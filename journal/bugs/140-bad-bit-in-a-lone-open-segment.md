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
