# After a suspend, old results passed as timely

**Found by** two testers (models). One had a run with results 6.9 s late and unmarked, and `no quotes` skips, when the whole machine froze. The other showed it for one publisher.

**How it showed.** Stopping every node and client by a signal, 11 times for 7 to 70 s, broke no promise. Moving every wall clock on by 7 s, and no monotonic one, gave both signs. The log had no quotes for the skipped versions.

**Cause.** Ages went by `CLOCK_MONOTONIC`, `time.monotonic()` and `performance.now()`, which can stand still while a machine sleeps.

**Fix.** Nodes, `watch` and Python's subscribers read a clock that counts a suspend. A browser has none, so the screen adds the wall clock's forward jumps. That can only make a result seem older.

**A pause that only the wall clock shows** was left at first. Now `watch` and Python's subscribers add its forward jumps, as the screen does, and `LogFollower` adds them until most gateways have answered again.
So does a publisher. Since its clock may only have been set, it first asks the gateways, and says nothing for up to 500 ms. So a jump alone makes no result of a publisher late, but at a client it does, until the next answer to a probe.

**What is left.** A hypervisor can pause a machine so that no clock shows it until the wall clock is corrected. That looks just like no pause, and to doubt every moment would serve nothing.
The next answers to probes mend it. The lease of 2 s on a credential still goes by the monotonic clock alone.

**Tests.** `tests/e2e/test_suspend.py` and `web/test/clock.test.js`. No real machine was suspended, and macOS was not run. Expected to fail: `tests/bugs/test_unseen_pause.py`.
