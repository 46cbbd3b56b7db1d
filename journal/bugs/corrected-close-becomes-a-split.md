# A corrected close was logged as a split

**Found by** a model tester of release 0.6.0. With `--repeats last --jumps rescale`, a close in pence and its correction gave 1:100 and 100:1 at one time. A log keeps the first: 0.04 for 0.90.

**Cause.** The check of jumps saw the row that was overridden.

**Fix.** A bar is held until no repeat of it can come, and only the last is checked. Both rows are still sent, since bookmarks count them.
A stream cannot wait. There a repeat is held against the price before its time, and is an error if the first was taken for a split.

**Cost.** None. **Test.** `OnlyTheCloseThatCountsCanJump` in `tests/unit/files/splits_test.cpp`.
