# A Python `Feed` took quotes after a fork and sent none

**Found by.** Model testers of release 0.4.0 (reports).

**It showed.** Workers of a pool raised nothing.

**Cause.** The feed's thread is not copied.

**Fix.** Every call compares the process id, and raises in a child.

**Test.** `python/tests/test_interrupts.py`, `test_a_feed_fails_in_a_forked_process_and_goes_on_in_its_own`.

**Cost.** A system call for each call.
