# A killed follower with a slow clock stored quotes twice

**Found by.** A model tester of this round's fixes.

**It showed.** After ten kills with a clock 3 s slow, four quotes were there twice.

**Cause.** The [fix for refused quotes](080-refused-quotes-skipped.md) foretold refusals by the producer's own clock,
and the next run sent those again.

**Fix.** Such quotes are only counted as in doubt until their receipt, and are never sent again on a guess. A run learns
from the first that are stored how slow its clock is.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_follower_with_a_slow_clock_that_is_killed_stores_no_quote_twice`.

**Cost.** After a kill within that round trip, later runs of the file go on, and end with an error that gives the count.

**Also.** A fast clock had the opposite fault (a fixer's reading): quotes that the cluster refuses were not in doubt, so a kill before their receipt left
them counted as stored. `feed` now starts from the cluster's clock, which the leader tells it. The test is `tests/e2e/test_fast_clock.py`.
