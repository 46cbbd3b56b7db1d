# The next file of snapshots was refused after a late one

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** The last of a file's 15-minute snapshots was a second late, and the next file lay under the floor. Release 0.6.0 stored it.

**Cause.** The fix of [205](205-first-bars-stored-twice.md) added a bar's length to a floor that had it already.

**Fix.** Nothing is added if the bookmark records that the line's newest quotes were moved by the same length.

**Cost.** None.

**Test.** `test_the_next_file_of_snapshots_follows_one_that_was_taken_late` in `tests/e2e/test_owed_rows.py`.
