# Judges that paused for 12 s cost 559 results of 600

**Found by.** A model that tested the clients.

**How it showed.** `feed` exited 0, and a second run sent nothing.

**Cause.** The pacer gave up after 10 s.

**Fix.** It has no timer now. `feed` and both clients fail after 30 s without a result, and name the versions
that have none yet. Those are computed when the judges are back.

**Test.** `HistoryWaitsForAsLongAsNoResultComes` in `tests/unit/gateway/every_version_test.cpp`,
`WhileAllJudgesStandStill` in `tests/sim/cluster/every_version_test.cpp`, and
`python/tests/test_awaited_results.py`.

**Cost.** Python's `finish()` raises where it warned.
