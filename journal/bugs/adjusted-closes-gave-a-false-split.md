# Adjusted closes gave a false split, and hid one that was dated after the first new bar

**Found by** a model tester, in [the fix for `adj_close`](adjusted-reissue-hides-a-split.md).

**It showed.** The log and the file were both adjusted, and the first new bar stated 5:4 and truly fell 12%. `feed` logged a split. A last row with no line end and a large move was called cut. 0.6.0 did neither.
And as in 0.6.0, a log of traded prices got a fall of 33% from a file that was adjusted for a 3:2 on its second new day.

**Cause.** The size of the move decided whether the log was adjusted, and only that move's own ratio was asked.

**Fix.** The input's price at the log's last time is held against the log's. If they differ, to within a tenth and half its size, by a ratio that is stated for any later time, the split lies before the first new bar.
Otherwise a ratio beside adjusted closes announces nothing. Nor does it make a row look cut.

**A first attempt** wanted the ratio to within 2%. A model tester showed that a dividend of 3% then hid the split: `test_a_dividend_does_not_hide_it`.
**A second** allowed half the ratio's size. Another tester showed that it logged 10:1 for 20:1.

**Cost.** The split is logged where the stored prices change, which may be before its true date.

Input that starts after the log's last price, and streams, have [their own entry](adjusted-sequel-made-a-move.md), as has the present limit of a dividend.

**Tests.** In `tests/e2e/test_late_splits.py`: `test_so_does_one_that_is_dated_after_the_first_new_bar` and the two after it.
