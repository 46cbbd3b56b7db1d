# A leader that had stood still sealed before it read its links

**Found by.** A model that checked a record.

**How it showed.** After a pause of 3 s, a sound site's quotes were late.

**Cause.** The wait's timer had run out meanwhile, and rang first.

**Fix.** A gap of over half a second between two polls starts the waits afresh, as a push-back does.

**Test.** `AMainLogThatHasStoodStillReadsItsLinksFirst` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
