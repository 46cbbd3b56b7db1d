# Restarted judges gave a list's groups new ids

**Found by** a model tester. A model then made it happen in the simulator.

**How it showed.** After a restart of the judges, a list view's groups had new ids and the same members.

**Cause.** Ids pass on through the view's last result. A gateway greets a judge with only its version if it is of a former definition, or is no longer in memory. The judge then reads it from the log,
but went on without it after 400 ms. Judges read four at a time, so many views, a busy machine or distant gateways were enough.

**Fix.** The judge waits until the read has ended. It does without the result only if the log no longer has it, or if a read fails again that began after a failure and a word from the leader.

**Cost.** A view has no results while its last is being read. Damage on every gateway holds such views up for about 15 s.

**Tests.** `RestartedJudges` in `tests/sim/cluster/lagging_lists_test.cpp`. The simulator's audit of list views now also finds a group that is neither continued nor lapsed, and did so without the fix.
