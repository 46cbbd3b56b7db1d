# The C++ `finish()` awaited versions that cannot exist

**Found by** a model that tested the clients. It was never released.

**How it showed.** With no `step` in the producer's cluster file and 60 in the log, it threw after 30 s, though all was stored.

**Cause.** It took the step from the file, as [Python's](clients2-7-finish-took-the-step-for-one.md) had.

**Fix.** It takes the step from the line's receipts, and the watch of results takes it from the log's head.

**Test.** `tests/e2e/test_cpp_producer.py`.
