# `--price-column` turned off the column of splits

**Found by** a model tester of release 0.6.0. With `--price-column close`, a stated 1:12 was logged as 1:10, and a stated 3:2 counted as a move: a correlation of 0.19 for 0.90, with exit 0.

**Cause.** The layout looked for the column only if it had chosen the price itself.

**Fix.** `choose_splits` runs for every layout, after the prices are chosen. Only `--jumps keep`, `--ignore-column` and a price headed as adjusted turn it off.

**Cost.** None. **Test.** `AStatedOneCountsUnderEveryFlagThatLeavesItsPrices` in `tests/unit/files/splits_test.cpp`.
