# One bad bit stopped a grown or restored cluster

**Found by.** A model that tested the log.

**How it showed.** The only copy of the log had one damaged entry. No follower got past it, so nothing was
ever acknowledged again.

**Cause.** The leader tried to ship that entry for ever.

**Fix.** Once the peers have been asked for it in vain, the leader has the follower start afresh after that
segment, from a checkpoint. The follower shelves what it had, and fetches the steps and results as history.
`status` counts a gateway's damaged files.

**Test.** `ABackupWithABadBitStillRestoresACluster` in `tests/sim/log/readiness_test.cpp`.

**Cost.** The quotes from the damage to the end of that segment stay on one gateway.
