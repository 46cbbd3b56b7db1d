# An interrupted `found --restore` could not go on

**Found by.** A model, as a tester.

**How it showed.** Given again, it failed with "two logs are never joined", and two gateways ran the backup unrestored.

**Cause.** The command refused any two identities, even a log and the child that it had just made of it.

**Fix.** A founder stores that it awaits the new log's first leader. While all holders of the child do, or most have run since it began, the command
goes on with that very log. Plain `found` refuses to call the parent founded meanwhile. A gateway that is about to go over to a new log no longer
counts as checked, since it does not show that log yet. [The design](../restores.md) says why a mark of completion would not do.

**Cost.** One more write of the vote after a restore, and the field `StoredVote.awaits_leader`. A second `--restore` with no stop between is only reported.
If the new log has had a leader, and its gateways are also restarted before the command is given again, the folder that it had not reached must be emptied.

**Tests.** `tests/sim/log/interrupted_restore_test.cpp`, and `test_a_restore_that_is_killed_at_each_step_ends_as_one_that_is_not` in
`tests/operations/test_restoring.py`, which kills the command at its first call to a gateway, then at its second, and so on.
