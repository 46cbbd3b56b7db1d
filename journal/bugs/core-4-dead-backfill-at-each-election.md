# A dead backfill held results for 5 s at each change of leader

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** Each rolling restart skipped versions.

**Cause.** A new leader gave a backfilling line 5 s from when it first saw it.

**Fix.** One that missed the last seal and has no connection is not waited for.

**Test.** `ABackfillThatHasDiedIsNotWaitedForByTheNextLeader` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** None.
