# `send_frame` ignored the cluster's limits

**Found by.** Model testers of release 0.4.0 (suspects).

**It showed.** It stored a split that `feed` refuses, and refused wide spreads that the cluster allows.

**Cause.** It gave `comove read` only the step.

**Fix.** It also gives `max_gap` and `max_spread`, as the leader tells them.

**Test.** `python/tests/test_frames.py`, `test_a_frame_is_read_by_the_clusters_settings`.

**Cost.** `read` has two more flags, so the package needs this release's program.
