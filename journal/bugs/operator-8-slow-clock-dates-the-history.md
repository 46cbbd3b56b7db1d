# One slow clock made the sound gateways delete the history

**Found by.** Two models that tested the operator's tools and the core, each by itself.

**How it showed.** A gateway whose clock was days behind stamped its files so. Refilled gateways copied the
history with that date, and deleted it at once.

**Cause.** Files were stamped by the machine's own clock.

**Fix.** That of 139: stamps go by the median of the gateways' clocks.

**Test.** `AgeClock.*` in `tests/sim/log/only_copy_test.cpp`, and
`LoseNoHistoryUnderUnlikeLimitsAndWrongClocks` in `random_faults_test.cpp`.

**Cost.** None that was seen.
