# `finish()` in a signal handler hung for good

**Found by.** A model tester of the connectors.

**It showed.** About half of the time.

**Cause.** The handler ran while `send` held the lock that the feed's thread needed. The first fix for
[Ctrl-C](082-ctrl-c-in-python.md) kept that lock, and did not cure this.

**Fix.** The feed's thread takes no lock of the callers. A quote that the feed stamps is raised to its last heartbeat,
which the lock used to ensure. The interrupted `send` raises if its quote came too late.

**Test.** `python/tests/test_interrupts.py`, `test_a_signal_handler_may_finish_the_feed_anywhere_in_a_send`.

**Cost.** None.
