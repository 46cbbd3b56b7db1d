# A gateway with only a limit on the whole log fetched no history

**Found by.** A model that tested the operator's tools.

**How it showed.** After the limit on quotes was taken out and each gateway was replaced in turn, history that
was minutes old was gone under a limit of 366 days.

**Cause.** Such a gateway took any late start for its own retention.

**Fix.** Every gateway asks for the history before its oldest entry, and then applies its limits.

**Test.** `AReplicaWithOnlyALimitOnTheWholeLogFetchesTheHistoryToo` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** After a restart such a gateway is `copying history` until every voter has answered.
