# One bad bit in a lone gateway's checkpoint locked its log away

**Found by.** A model that tested the log.

**How it showed.** After thinning, the gateway was `catching up` for good and gave no reason.

**Cause.** There was one checkpoint, and retention had deleted what could rebuild it.

**Fix.** A gateway with a limit also keeps `checkpoint-spare`, which it renews after each seal of a segment.
Retention drops only what both cover. A gateway that can apply nothing says why.

**Test.** `ADamagedCheckpointDoesNotLockAThinnedLogAway` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** One more checkpoint is written for each segment, and one more is held in memory.
