# The second round of a quick backfill did not wait for its declared lines

**Found by.** A model that tested the operator's tools.

**How it showed.** A loop fed two declared lines day by day, in under 5 s a day. From the second day on, windows were sealed on the first line alone, and named nothing.

**Cause.** A line that had started within the last 5 s was taken for a part of the present backfill, though it had ended.

**Fix.** A line that starts for a second time begins a new round, and lines that ended in an earlier round are waited for. Waiting for every ended line would
have held each backfill of files of unlike lengths for 5 s.

**Test.** `EachRoundOfABackfillWaitsForEachDeclaredLine` in `tests/unit/gateway/sealer_test.cpp`.

**Cost.** Two lines that start at one site look like two rounds to other logs, which may then wait 5 s for a line that has ended. A new leader knows of no earlier round.

## Found in that fix (fixesJ-1)

A model showed that with a line at a site, the third day was sealed without the other line. A site's new run first repeats its last start, and one start may be noted twice, so the rounds
fell out of step. A line that restarts within a round does the same in one log. Now a line's starts only go forward, and an ended line is also waited for if all its quotes had been
sealed before the newest start. The tests are `Rounds` in `tests/sim/sites/backlogs_test.cpp` and `ARoundIsWaitedForAfterOneInWhichALineStartedTwice`.
It costs 5 s when an undeclared line joins a backfill after a declared one has been sealed to its end.
