# A change of leader doubles the wait for a line that has gone silent

**Found by** the full CI, at commit `76f9754`. The same commit had passed all fault tests half an hour before.

**How it showed.** In the campaign `feeds`, "the slowest source is silent" had a result after 2,103 ms, which is over its limit.

**Cause,** from the run's logs and the code. No quote or version was lost, and the result named the line. The source of `far` had been
silent for 2.5 s, and one version had been sealed without it. The next had waited 1.04 s when the leader changed with no injected fault,
26 ms after it was last heard. A new leader gives each line as long again as the window has waited (`limit_at` in
`Sealer::wait_for_progress`), so it sealed at 2.09 s. That rule is meant for lines that catch up after an outage, and 0.4.0 has it too.
Why the old leader was not heard is not known.

**Fix.** The longer wait counts only from the last quote or heartbeat that an earlier leader stored, of any
line. So it is as long as the log had no leader. A window that was still open 2 s after its close keeps the whole wait:
otherwise a second election, just after one line had caught up from an outage, would cut short the wait for the others. The fault test's limit stays.

**Rejected.** No longer wait for a line that has already missed a seal. That one-line change passed the tests, but left the first version
of a silence as slow as before. The first form of this fix asked whether the window was old for the new leader, and so still doubled the
wait if the election fell across `T` + 1.5 s.

**Test.** `BriefElection.DoesNotDoubleTheWaitForASilentSource` in `tests/unit/gateway/waits_test.cpp` changes the leader at 13 moments of
two such waits. Without the fix 8 of them fail, and a seal takes up to 3.04 s. The two tests after it hold the waits that must stay.

**Cost.** A line with a lag of nearly 1.5 s whose quote falls into a brief election has `max_wait_ms` from the election to send it again.
