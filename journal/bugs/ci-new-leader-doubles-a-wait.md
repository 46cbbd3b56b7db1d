# A change of leader doubles the wait for a line that has gone silent (open)

**Found by** the full CI, at commit `76f9754`. The same commit had passed all fault tests half an hour before.

**How it showed.** In the campaign `feeds`, "the slowest source is silent" had a result after 2,103 ms, which is over its limit.

**Cause,** from the run's logs and the code. No quote or version was lost, and the result named the line. The source of `far` had been
silent for 2.5 s, and one version had been sealed without it. The next had waited 1.04 s when the leader changed with no injected fault,
26 ms after it was last heard. A new leader gives each line as long again as the window has waited (`limit_at` in
`Sealer::wait_for_progress`), so it sealed at 2.09 s. That rule is meant for lines that catch up after an outage, and 0.4.0 has it too.
Why the old leader was not heard is not known.

**Fix.** None yet, and the test's limit stays. A line that had already missed a seal need not get the longer wait. That leaves the first
version of a silence, for which the wait could grow only by the time that the log had no leader.

**Test.** None yet. The simulator could silence a source and change the leader 1 s into the next wait.
