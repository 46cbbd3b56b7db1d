# A split that was announced ahead was never held against its price

**Found by** a tester (a model) of [the fix that announces it](trailing-split-not-announced.md).

**How it showed.** One file ended in a split that was written as old for new, dated a day early, or never happened. After the next, the correlation was -0.26 or -0.21 for 0.86, with exit 0.
Release 0.6.0 had dropped the row, and was right. Also, a split from before the log's first price was [called late](late-split-row-called-rescaled.md).

**Cause.** The reader knew only the times of the log's splits, and skipped every check for such a change. It did not ask whether any return spans a late one.

**Fix.** It knows their ratios, and stops before a price that does not follow one. `comove split` can then still correct or withdraw it. A split is late only if the log's present windows reach back to it.

**Cost.** These files need a person, though the same rows in one file do not. A late row for a split that has left all windows is passed over.

**Test.** `test_a_split_that_was_stated_ahead_is_held_against_its_price` and the next, in `tests/e2e/test_splits.py`.

**Tried and dropped.** Checking every logged split. One that a thinner line had found a day later then stopped the other line, whenever it came first.
By reasoning: having `feed` correct the log. Two lines that disagree would each undo the other's ratio.
