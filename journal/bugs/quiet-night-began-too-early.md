# The test of a quiet night began before the night

**Found by** a model that ran the tests. `test_a_restart_can_be_checked_in_a_quiet_night` failed in 5 of 40 runs, eight at a time.

**How it showed.** The restarted publisher was `ready` after it had been `stale`.

**Cause.** The test was wrong. It took the first `stale` for the night, but a publisher is also stale until its first result has come. On a quick machine that result was still under 2 s old, so `ready` was true.

**Fix.** Before the restart, the test waits until the publisher has the last sealed version and calls it stale. All its assertions stay.
