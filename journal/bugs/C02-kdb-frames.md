# A frame with a date and a time of day was refused

**Found by.** A model reviewer of release 0.4.0.

**It showed.** So was one with a datetime date column and a text time column.

**Cause.** A timedelta was written as pandas prints it, and a date with a midnight.

**Fix.** They are written as a time of day and a plain date.

**Test.** `python/tests/test_frames.py`, `test_a_date_and_a_time_of_day_are_one_time_as_kdb_gives_them`.

**Cost.** None.
