# `send_frame(jumps="rescale")` stored a false move

**Found by** a model tester of release 0.6.0. A split that was also announced counted twice, and one in a later frame moved to that frame's start: 0.06 and 0.04 for 0.90.

**Cause.** It scaled the frame's earlier prices, as `read` does, though the log has or applies the true ones.

**Fix.** `read --packed --cluster` compares with the log and announces the splits, with the code of `feed`. The prices stay as they traded.

**Cost.** Such a call waits until earlier quotes are stored, and needs the cluster's file.
**Test.** `test_a_frames_split_goes_into_the_log_and_its_prices_stay` in `python/tests/test_frames.py`.
