# A follower's backup had cursors beyond its log

**Found by** a model that tested the operator's commands.

**How it showed.** After a restore `feed` called 10,000 absent quotes stored, and `replay --cluster` ended half way with exit 0.

**Cause.** A follower applies committed entries before its own disk has them, and stored checkpoints of that state. On a full
disk the reserve let the checkpoints in, and kept the entries out.

**Fix.** A checkpoint goes to the disk once the log there has reached it. The oldest that waits is kept beside the latest,
since a slow disk might never reach the latest. A replay whose records end before the newest version fails.

**Test.** `Backups.OfAReplicaThatCannotStore...` in `tests/sim/log/restore_test.cpp`.

**Cost.** A gateway that skips ahead to a peer's checkpoint, and restarts before it has the entries, fetches one again.

**Not done.** A gateway that is refilled from a thinned log needs the checkpoint first. It is not `ready` until it has the entries.
