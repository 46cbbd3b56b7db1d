# Amounts with three digits after the mark were taken for thousands

**Found by.** A model that read the journal.

**How it showed.** `250.000` in a file with semicolons or tabs was 250,000 with no question. One answer also covered
both a cash line and the ticker CASH.

**Cause.** The reader assumed that nobody gives money three decimals, which dinars and scaled amounts have.

**Fix.** It asks, unless another number settles the mark or commas separate the cells. A tick answers for its own row.

**Test.** `web/test/positions.test.js`, and `tests/browser/test_broker_files.py` for the cash.

**Cost.** One more question for a tab-separated file whose amounts are all whole and under a million.
