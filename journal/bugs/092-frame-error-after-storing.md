# `FrameError` came after quotes were stored

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** It promises that nothing was sent.

**Cause.** Every failure of the program was made one.

**Fix.** Once `feed` has printed totals, or has not reached the cluster, its failure is a plain `Error`.

**Test.** `python/tests/test_frames.py`, `test_a_quote_that_the_cluster_refuses_is_no_frame_error`.

**Cost.** None.
