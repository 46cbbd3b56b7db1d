# A file and a cluster gave other residual graphs

**Found by** a model that tested release 0.8.0.

**How it showed.** One stock stopped trading. From the next day on, a residual view's digests differed between a cluster and `replay` of the same file.

**Cause.** A version's size was divided by the instruments that were listed. A silent one is forgotten after the reach, which `list_reach` and the longest view set. The first day's `deviations` also look as far back as the reach.

**Fix.** From format 8 the divisor counts the instruments with a quote within the cluster's window, which no reach forgets. Giving a file the cluster's default reach would have mended only clusters with no longer view. A file's replay gets that too, for the rules. Sealed steps keep their figures, so old windows keep their digests.

The reference's `scales()` left out the pooling of thin bars, which explains 6 of 1,786 alerts that differed from it. It pools now.

**Tests.** `test_a_stock_that_stops_leaves_residuals_alike_whatever_the_reach` in `tests/e2e/test_thin_names.py`.

**Cost.** One more pass over the listings at each seal. A replay of a file with silent names can give other residual digests than 0.8.0 did.

**Found again** by a model that tested the fix: the cluster's window need not be a file's 300. Counting at most 300 steps mended only longer windows. The count now always covers 300, and takes in the forgotten instruments by the prices that are kept for their gaps. That needs no new state. The test has windows of 30, 300 and 400, with and without a long view. These were not built:

- Counting over `max_gap` alone depends on no view. But it would raise a thin market's sizes at the upgrade, so rules on deviations would miss losses for some days.
- Counting over the residual view's window makes the usual figures depend on the views again.
- Keeping every listing for at least 300 steps changes `instruments` for all short windows.
