# After a suspend, old results passed as timely

**Found by** two testers (models). One had a run with results 6.9 s late and unmarked, and `no quotes` skips, when the whole machine froze. The other showed it for one publisher.

**How it showed.** Stopping every node and client by a signal, 11 times for 7 to 70 s, broke no promise. Moving every wall clock on by 7 s, and no monotonic one, gave both signs. The log had no quotes for the skipped versions.

**Cause.** Ages went by `CLOCK_MONOTONIC`, `time.monotonic()` and `performance.now()`, which can stand still while a machine sleeps.

**Fix.** Nodes, `watch` and Python's subscribers read a clock that counts a suspend. A browser has none, so the screen adds the wall clock's forward jumps. That can only make a result seem older.

**What is left.** A hypervisor can pause a machine so that no clock shows it until the wall clock is corrected. That looks just like no pause, and to doubt every moment would serve nothing.
The next answers to probes mend it. A node does not go by its wall clock's jump, since that clock may be wrong by any amount. Using the jump as a cause to ask the time first was not tried.

**Tests.** `tests/e2e/test_suspend.py` and `web/test/clock.test.js`. No real machine was suspended, and macOS was not run. Expected to fail: `tests/bugs/test_unseen_pause.py`.
