# A torn row was sent again only if it sorted last

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** A copy stopped within a last cell, was fed, and was completed. In a folder, or with the time in the last column, every later run refused the input.

**Cause.** Only other prices in the very last quote were allowed for.

**Fix.** The bookmark keeps the last 32 quotes that have an open row's symbol and time, and a 64-bit sum of all hashes. `TornRows` calls a row torn only if its quote is gone from the source, also from the rest of its time, and if putting one like it in its place gives that sum. So the row may be any file's, and its price, time or symbol may have been cut. A follower waits for such a row's line end, where it called the file edited.

**Cost.** As bug 206. The log cannot take a quote back, so the cut one stays before the whole one.

**Test.** `test_a_torn_row_of_any_file_is_sent_again_once_it_is_whole` and the next two, in `tests/e2e/test_owed_rows.py`.

**Tried and dropped.** Recording each open row's file and offset. Files may be renamed or compressed between runs, and two may have the same text.
