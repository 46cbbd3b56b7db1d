# `gen` exits with 1 after a signal if the cluster takes over 3 s to answer (no promise broken)

**Found by** a model that fixed clients, when a test of `gen` failed once on a loaded machine. 0.4.0 does the same.

**How it showed.** On SIGTERM `gen` exited with 1. With 16 clusters on two cores, 21 of 41 stops did, all with "gave up waiting for the cluster".

**Cause.** After a signal, `gen` and `feed` wait 3 s for their last acknowledgements, and a starved cluster takes longer. They then print
their totals and exit with 1, as the manual says. No acknowledged quote is lost, and nothing false is reported.

**First attempt.** To wait on only while a leader has the line open. It failed with a stalled disk: the leader hands over, and then none leads.

**Second attempt, undone.** Commit `275df11` let a live line wait for 15 s. That was only a longer timeout. At a load of 200 a stop still
exceeded it, its test had to accept either exit code, and a stop with no cluster took five times as long.

**Test.** None, since the product is as it was.
