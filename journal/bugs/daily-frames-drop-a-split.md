# `send_frame` of one frame a day dropped a stated split

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** Without `jumps` there was no error, and a correlation of -0.16 for 0.86.

**Cause.** The frame had no earlier price, and was compared with the cluster's only for `jumps="rescale"`.

**Fix.** A frame with a ratio in a column of splits is compared too.

**Cost.** Such a frame waits for what was sent before, and needs a cluster file or `jumps="keep"`.

**Test.** `test_a_stated_split_is_refused_though_its_frame_has_no_earlier_price` in `python/tests/test_frames.py`.
