# A fetch by float seconds was empty

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** `time.time()` gave no rows and no warning.

**Cause.** pandas takes a bare float for nanoseconds.

**Fix.** Any number is seconds.

**Test.** `python/tests/test_frames.py`, `test_a_unix_second_may_be_a_float`.

**Cost.** None.
