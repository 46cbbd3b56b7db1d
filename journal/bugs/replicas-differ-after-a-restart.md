# A gateway that restarted had another state than its peers

**Found by** the simulator, when it began to compare each gateway's checkpoint with a replay of the log.

**How it showed.** In seed 9 of `LossyTwinProducers`, one gateway had counted a move more for a line, and lacked its `backlog_ns`. As
leader it would have waited otherwise for a backfill.

**Cause.** Loading a checkpoint mended the lines of formats 1 and 2, which counted no moves, and took a present line that had yet to move
for one of those.

**Fix.** Only those formats are mended.

**Test.** `audit_replicas` ends every run of whole clusters and of sites, and `ReplicaSabotage` shows that it bites.

**Cost.** None.

**A wrong guess** was that an open window saves a symbol once or several times, depending on when the book was last loaded. It did,
though with no effect on any step. It is now saved once (`tests/unit/market/saved_book_test.cpp`).

**Not done.** When twins' ranks are pruned depends on the same count, so those could differ in bytes too. No run has shown it.
