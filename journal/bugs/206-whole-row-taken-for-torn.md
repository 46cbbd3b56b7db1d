# A whole row was taken for torn, and stored again

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** One file of a folder gained a row in the second with which another ended, without a line end. That other row was stored twice.

**Cause.** The bookmark said only that some row was open. Any quote in its last place with the same symbol and time passed for the completed row.

**Fix.** The bookmark keeps the last 32 quotes that have an open row's symbol and time, and a 64-bit sum of all hashes. `TornRows` calls a row torn only if its quote is gone from the source, also from the rest of its time, and if putting one like it in its place gives that sum. Bookmarks of 0.6.0 get the same look at the rest of that time.

**Cost.** A cursor grows by up to 2 KB while files lack their last line end.

**Test.** `test_a_whole_row_is_not_taken_for_torn_when_another_file_grows` in `tests/e2e/test_owed_rows.py`.
