# A restored site with a slow clock had its prices dropped

**Found by.** A model that tested sealing.

**How it showed.** It acknowledged 150 quotes, which gave no result, and `status` said that it was linked.

**Cause.** A part's number is the time of its seal, so the new ones looked like copies.

**Fix.** Numbers are raised above the last that the main log has. A gateway seals only once it has heard that
number since it started, unless its book is full. A site that starts empty is another log, and is refused.

**Test.** `ARestoredSiteWhoseClockIsBehindStillCounts` in `tests/sim/sites/distance_test.cpp`.

**Cost.** A site that restarts while cut off holds its open windows in memory, up to the usual bound.

**Also.** Still open: a restored site with a slow clock that fills its book with a million prices before it
first hears the main log.
