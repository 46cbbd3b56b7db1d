# Subscribers went by the cluster file's step

**Found by.** Model testers of release 0.4.0 (suspects).

**It showed.** With no file, or a copy that lacks the step, they announced versions that never existed, and called a
healthy cluster stale. `watch` did so too.

**Cause.** Python learnt the step only from a result, and C++ never.

**Fix.** Both always ask for the settings, and take the step from them.

**Test.** `python/tests/test_subscriber_turns.py`; `tests/unit/screen/merger_test.cpp`.

**Cost.** One more message for each connection.
