# A restored site with a slow clock had its prices dropped

**Found by.** A model that tested sealing.

**How it showed.** It acknowledged 150 quotes, which gave no result, and `status` said that it was linked.

**Cause.** A part's number is the time of its seal, so the new ones looked like copies.

**Fix.** Numbers are raised above the last that the main log has. A gateway seals only once it has heard that
number since it started, unless its book is full. A site that starts empty is another log, and is refused.

**Test.** `ARestoredSiteWhoseClockIsBehindStillCounts` in `tests/sim/sites/distance_test.cpp`.

**Cost.** A site that restarts while cut off holds its open windows in memory, up to the usual bound.

## If it filled its book before it heard the main log

It then sealed under numbers that the main log had passed, and those parts were never sent.

**Fix.** Such parts are marked `unheard`, and count on by one from a random number, so the main log's number lies among them only
if it is one of theirs. If it is beyond them, the next part carries a `shift`, and every replica sends them with that added. The site's
own log decides this, so a deposed leader cannot, and the main log needs no new rule.

| Option | Against |
|---|---|
| Push back until the main log is heard | A site that loses power while it is cut off would stop taking quotes within minutes. |
| Add a year to those numbers | It fails at the second time, and the main log reads numbers as times to notice a restore. |
| Have the main log go back | A late message could make it go back again. |

**Test.** `tests/sim/sites/unheard_test.cpp`.

**Cost.** Two fields in a part, and four in a site's checkpoint. Only the last shift is kept: if the main log is restored into
the middle of an earlier one, the rest of those parts is named as lost.
