# The trail was not oldest first, and hid what retention had cut

**Found by** a model that tested real processes. Two publishers refused requests during an outage. Another model saw the silent cut.

**Cause.** The trail was printed in the log's order, and nodes hold their lines while the log is away. Nothing told a change without lines from one that was gone.

**Fix.** Lines have the cluster's time, and are sorted. A gateway now gives every change's revision, so the reader names each gap.

**Test.** `Users.TheTrailIsOldestFirstThoughANodeHeldItsLines`, and `Users.AReadOfTheTrailSaysWhatRetentionHasCut`.

**Cost.** `comove audit` holds the whole trail in memory.
