# Times of day took the last date in the path, whatever it was the date of

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** Three days were interleaved on the date of a download, of an expiry or of a range's end.

**Cause.** Nothing compared that date with the path's others, or with a column headed `dt`.

**Fix.** The reader stops if another time heading has other dates, or if two files would put a symbol on one day while their paths' other dates differ. The report says when a path has several.

**Test.** `tests/e2e/test_own_dates.py`.

**Left.** A single file with two dates in its path takes the last, and dates under an unknown heading may go unseen. To refuse those would refuse every file in a dated
folder, and every file with a column of expiries. The tests are in `tests/bugs/test_reading.py`.
