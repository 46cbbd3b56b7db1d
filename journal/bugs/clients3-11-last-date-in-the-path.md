# Times of day took the last date in the path, whatever it was the date of

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** Three days were interleaved on the date of a download, of an expiry or of a range's end.

**Cause.** Nothing compared that date with the path's others, or with a column headed `dt`.

**Fix.** The reader stops if another time heading has other dates, or if two files would put a symbol on one day while their paths' other dates differ. The report says when a path has several.

**Test.** `tests/e2e/test_own_dates.py`.

**Second attempt: unknown headings.** A column of dates under any heading now stops the reader if the first row's symbol goes from one date to another and does not come back. An expiry stays with its symbol, or alternates with others.

**Left.** A single file with two dates in its path takes the last, and a single date under an unknown heading goes unseen. `2025-02-11/FUT_20250321.csv` has the form of `study-2025-02-11/AAPL_20250321.csv`,
and a column with one date is as often an expiry. To ask whenever the last date is the later would refuse such a folder of days, for which `--date` is no answer. The test is in `tests/bugs/test_reading.py`.

**Later.** 0.6.0 replaced this with [one rule](../rows-date-themselves.md), and its tests moved to `tests/e2e`.
