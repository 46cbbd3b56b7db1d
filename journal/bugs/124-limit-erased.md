# A bad limit erased the limit, and small shares were rounded away

**Found by.** A model that tested positions.

**How it showed.** 150 and Esc turned the alert off with no word. 0.25 reloaded as 0.3, and a breach of 0.3% read 0%.

**Cause.** A value that was not valid counted as none. Both figures had a fixed number of decimals.

**Fix.** The old limit stays, and the page says so. A limit is shown as typed, and a breach with as many decimals as
show that it is one.

**Test.** `tests/browser/test_alerts.py`.
