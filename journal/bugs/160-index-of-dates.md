# A frame with an index of dates was stored at midnight

**Found by.** Model testers of release 0.4.0 (suspects).

**It showed.** Its `time` column was ignored.

**Cause.** Any index of datetimes was passed as the time column.

**Fix.** An index that holds only midnights is the date if a column may hold the times, whatever its name, and the
reader then chooses as for a file.

**Test.** `python/tests/test_frames.py`, `test_an_index_of_dates_goes_with_a_column_of_times`.

**Cost.** None.
