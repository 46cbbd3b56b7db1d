# A dropped list view's range ended before its last result

**Found by** a tester (a model), 5 times of 5, within a second of the drop.

**Cause.** A view that is not in force takes its end from an extent, which is remembered for a second.

**Fix.** A dropped list's extent is read again, after any reading that was under way.

**Cost.** A few more queries of the log for each request about a dropped list. **Test.** `tests/e2e/test_dropped_range.py`.
