# A file headed `adj_close` hid a split that the log held as a move

**Found by** a model, by reading, after [the same bug under `close`](passed-over-splits.md).

**It showed.** The log had closes as they traded. The next file stated a split of 3:2, and had its closes adjusted and headed so. `feed` exited with 0 and logged no split, whether that lay among the stored days or on the first new one.

**Cause.** Ratios beside adjusted prices were not read. They change nothing within the file, but the log's prices need not be adjusted.

**Fix.** `feed` reads them, and uses them only against the log. A stored change that differs from the file's by the ratio fails the run. One from the log's last price to the file's next counted as under `close`, which [logged a false split](adjusted-closes-gave-a-false-split.md).
A cell that cannot be read is still no error there.

**Cost.** Such a file now pays the two queries for each old split in each run, which took about 30 ms a split under `close`. `--jumps keep` skips them.

**Tests.** `test_nor_does_heading_them_as_adjusted` and `test_a_split_between_the_log_and_adjusted_closes_counts` in `tests/e2e/test_late_splits.py`.
