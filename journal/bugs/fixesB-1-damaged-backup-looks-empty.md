# A bad bit in a backup's first entry restored an empty cluster

**Found by** a model that tested the fixes.

**Cause.** The folder had a checkpoint, but its log ended before the first entry, so an empty gateway could win the election.
The backup was then set aside as abandoned.

**Fix.** An empty gateway does not stand while a voter says that some entry is committed.

**Test.** `Backups.ThatHaveLostTheirFirstEntry...` in `tests/sim/log/restore_test.cpp`.
