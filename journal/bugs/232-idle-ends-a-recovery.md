# A client's `idle` between two batches ended the wait for a recovering line (232)

**Found by** a model tester of release 0.6.0.

**How it showed.** Two sources stalled together, and one caught up at twice the speed of the clock. Windows were sealed without it, and its quotes counted late.

**Cause.** A line was recovering only if it had not said `idle` since its last batch. A client says that whenever it has passed on all that it was given.

**Fix.** Only a pause of over 1.5 s ends a recovery. That is how long a line that says nothing is given.

**Rejected.** Adding the pause to the lag, and asking whether the line still gains. A line that had made up ten minutes in one burst would then be waited for 30 s after it had stopped.

**Cost.** A source that stops in mid-recovery holds one window for 1.5 s.

**Tests.** `Recovery` in `tests/unit/gateway/waits_test.cpp`.
