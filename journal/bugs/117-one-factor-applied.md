# Of a multiplier and an exchange rate, only one was applied

**Found by.** A model that tested positions.

**How it showed.** 2,025,000 for 2,232,500.

**Cause.** The question named both columns, but the reading had room for one.

**Fix.** Once a factor is taken, the remaining columns are asked about, up to three.

**Test.** `tests/browser/test_broker_files.py` and `web/test/positions.test.js`.
