# A dead line of history made its whole site a backfill

**Found by.** A model that tested sealing.

**How it showed.** Losing the site then held all results for 5 s.

**Cause.** The site reported `backfilling` for a line that it no longer waited for.

**Fix.** It reports only lines that have not missed its last seal.

**Test.** `ADeadLineOfHistoryDoesNotMakeItsSiteABackfill` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
