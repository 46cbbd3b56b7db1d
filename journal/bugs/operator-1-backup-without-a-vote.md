# Restoring the folder of a replaced gateway gave an empty cluster

**Found by** a model that tested the operator's commands.

**Cause.** That folder has the roster in which its seat has no vote. The gate takes no floor from a gateway that cannot stand,
so the two empty voters began a new log, and `status` exited 0.

**Fix.** If every voter is empty, the floor comes from the one without a vote, and that one takes its vote back.

**Test.** `Backups.OfAReplicaThatHadNoVote...` in `tests/sim/log/restore_test.cpp`.

**Cost.** None that was seen.
