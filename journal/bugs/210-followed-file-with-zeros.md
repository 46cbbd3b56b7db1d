# A followed file with zero bytes never resumed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** After a kill, `feed --follow` called the file edited.

**Cause.** The follower waits 2 s at zeros for them to be filled in, and while a bookmark was being checked any wait counted as the file's end.

**Fix.** The input says whether it has more beyond the wait.

**Cost.** Each run waits those 2 s again.

**Test.** `test_a_followed_file_resumes_past_zero_bytes` in `tests/e2e/test_owed_rows.py`.
