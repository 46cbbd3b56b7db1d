# The Parquet example refused a file with one null time

**Found by.** A model tester of the connectors.

**It showed.** pyarrow made floats of that piece's nanoseconds.

**Cause.** `to_pandas()` does so by default.

**Fix.** It asks for `integer_object_nulls`.

**Test.** `python/tests/test_frames.py`, `test_a_parquet_file_may_lack_a_time`.

**Cost.** None.
