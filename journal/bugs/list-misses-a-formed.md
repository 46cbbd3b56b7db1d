# A list view lacks a true `formed` in a correlated market

**Open. No fix was tried,** for lack of time.

**Found by** a model tester.

**How it shows.** Forty names follow a market at a correlation of about 0.5, and eight or ten of them draw together half way.
In 2 of 30 such files the market's view and 0.6.0's list raised `formed`, and this release's list does not. In four others, 0.6.0's list raised one that the market's view lacks, and this release's does not.

**Cause, inferred.** [The fix for false ones](list-called-an-old-group-formed.md) makes a group no newer than any earlier one that counts as the same (`Past::find` in `spells.cpp`). No build without it was tried.

**Test.** `tests/bugs/test_missed_formed.py`.
