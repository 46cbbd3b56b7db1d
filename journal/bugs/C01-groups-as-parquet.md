# A frame of groups could not be saved as Parquet

**Found by.** A model reviewer of release 0.4.0.

**It showed.** `to_parquet` raised.

**Cause.** Parquet has no type for a column of empty dicts.

**Fix.** `late_quotes` is None where there are none.

**Test.** `python/tests/test_frames.py`, `test_a_frame_of_groups_is_saved_as_parquet`.

**Cost.** Code that compares `late_quotes` with `{}` must allow None.
