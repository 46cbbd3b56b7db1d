# A unit in a title or heading was missed

**Found by.** A model that tested positions.

**How it showed.** 1.25 under "Values in USD million" showed as 1.

**Cause.** Titles were searched for a few plurals, and a heading's digits were thrown away, so "in 1000 USD" said
nothing.

**Fix.** One test, `speaksOfUnit`, serves titles, notes, every heading and columns of units. It knows words,
abbreviations, a letter beside a currency, and powers of ten. It only ever causes a question. A title that contradicts
the heading is asked about too.

**Test.** `tests/browser/test_broker_files.py` and `web/test/positions.test.js`.
