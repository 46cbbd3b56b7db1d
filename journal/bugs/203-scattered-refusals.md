# Scattered refused rows were never sent again

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Of 300 refused rows that alternated with good ones, 237 were never sent again.

**Cause.** A receipt lists 64 ranges and a cursor 100. The rest became a bare count, which nothing lowered.

**Fix.** The log keeps the refused places beside the cursor, in the same record. See [owed-places.md](../owed-places.md). Its bound is 32 KiB a line, about 15,000 stretches. A batch that would pass it is not stored, and the run stops with an error.

**Cost.** As bug 201. A source with more scattered refusals than that now stops, where it went on and lost them. Rows that 0.6.0 had reduced to a count stay so, and each run still fails for them.

**Test.** `test_scattered_refused_rows_are_sent_again_after_a_kill` in `tests/e2e/test_owed_rows.py`, and `AtItsBoundTheRunStopsAndAllThatItSaysStaysTrue`.
