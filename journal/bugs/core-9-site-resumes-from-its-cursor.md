# The main log sealed a site's outage as empty while its producer resumed

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** The whole backlog was late, and results differed from the file's with no mark. A lagging
line that restarted in a lull was left out likewise (core-10).

**Cause.** A site's pulse passed over every idle run that had sent nothing, and the main log trusted that as
it would an old, timely line.

**Fix.** The pulse goes by the site's own rules for such a run, unless the site has never sealed. A site whose
runs have all sent nothing leads no version unless the cluster is live.

**Test.** `AProducerThatResumesAfterACrashLosesNothing` and `ALaggingLineThatRestartsInALullIsStillWaitedFor`
in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
