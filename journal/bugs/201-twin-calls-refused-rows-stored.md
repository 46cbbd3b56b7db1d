# A twin called its refused rows stored

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** A followed file's last 20 rows were stamped 3 s ahead and refused. The twin's next run counted them as stored before, never sent them, and exited with 0.

**Cause.** A twin's bookmark covered rows whose fate it did not yet know. Its correction was a cursor without quotes, which the gateway dropped for twins. A twin could not have sent them again either, since it gave them no numbers.

**Fix.** The log keeps the refused places beside the cursor, in the same record. See [owed-places.md](../owed-places.md). A twin sends them again under their own numbers. A twin's cursor without quotes is now stored if that twin is level with its run, from Python and C++ too.

**Cost.** Records and checkpoints of format 6, and cursors of format `file/3`.

**Test.** `test_scattered_refused_rows_are_sent_again_after_a_kill` in `tests/e2e/test_owed_rows.py`, and `tests/sim/gateway/owed_test.cpp`.
