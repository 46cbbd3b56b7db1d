# The positions of two dates were added

**Found by.** A model that tested positions.

**How it showed.** 3,150 for 1,650. Under a known heading the dates could only be made books, which "All books" added
again.

**Cause.** Dates were looked for only under known headings, and had no part of their own.

**Fix.** Any column whose cells are dates or times, and headings between the rows that hold them, are asked about. The
user adds all rows or takes one date. Keeping dates apart like currencies was the other way, but yesterday's positions
would then raise alerts.

**Test.** `tests/browser/test_broker_files.py` and `web/test/positions.test.js`.

**Cost.** A file of tax lots with their dates of purchase gets one more question.
