# A site's clock that had been fast stopped the main log at its next hiccup

**Found by.** A model that tested the fix for backlogs across logs, which had caused it.

**How it showed.** A site ran for 3 s with a clock that was an hour fast. After the main log's next pause, nothing was sealed any more.

**Cause.** The site dated a backlog by that clock, and old windows wait for declared lines until 5 s after the newest backlog in any log.

**Fix.** No log heeds such a time while it is yet to come, and the main log does not store it.

**Test.** `AClockThatWasFastForAWhileDoesNotStopTheMainLog` in `tests/sim/sites/lulls_and_moves_test.cpp`.

**Cost.** Until that time has come, or its line starts again, other logs do not wait for declared lines when that site begins a backlog.
