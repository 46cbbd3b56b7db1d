# Between two logs, no result names a line that moves

**Found by.** A model that tested the core.

**How it showed.** A line's new producer died after the old one had been fenced, and before its run had opened. Results lacked the line and named nothing until it restarted. So did a few
versions while the new log had no leader.

**Cause.** The old log ends the line when it is asked, and waits only half a second for the new log to tell of it.

**Attempt.** The old log kept a run without a producer, and ended it when the main log had seen the newer start (`end_older_runs`). A new simulator test of the gap passed, and so did the others
for sites. It was not tried on real processes, and was not kept, for two faults that reading showed:

- A line of 0.4.0 has no date, and only a run that is still going on overtakes it. If its first run in the new log is short, the old log would name it for good.
- Every ordinary move would need two more trips between the logs within the half second, or name a line that lacks nothing.

**Open.** That attempt is the fix that is left to try, once those two are mended.

**Test.** `tests/bugs/test_handover_gap.py`, expected to fail.
