# A live line that was stopped gave up on a cluster that was only slow

**Found by** a model that fixed clients, when a test of `gen` failed once on a loaded machine. 0.4.0 has it.

**How it showed.** On SIGTERM `gen` exited with 1. With 16 clusters on two cores, 21 of 41 stops did, all with "gave up waiting for the cluster".

**Cause.** After a signal, `gen` and `feed` waited 3 s for their last acknowledgements. A slow disk or an election takes longer, and a pipe's last quotes were then dropped.

**First attempt.** To wait on only while a leader has the line open. It failed with a stalled disk: the leader hands over, and then none leads.

**Fix.** A live line waits for 15 s. After 3 s it says so, and another signal ends it. History keeps the 3 s, since its next run sends the rest.

**Test.** `tests/e2e/test_stopped_lines.py`.

**Cost.** If the cluster is gone, a live line takes 12 s longer to end, or a second signal.
