# A thousand accounts froze the page

**Found by.** A model that tested positions.

**How it showed.** With 1,000 accounts of 10 rows and a limit, the page stood still for seconds, and then said STALE.

**Cause.** Every redraw looked up every name of every group in every book, for the panel and again for the alerts.

**Fix.** Each book looks up its own symbols in one index of the groups. With 1,000 names in groups, a redraw makes
14,290 look-ups, and the longest task in 8 s took 137 ms on a busy machine.

**Test.** `tests/browser/test_alerts.py`. It counts look-ups, since a time would depend on the machine.
