# A slow caller was told `no publisher` by a healthy cluster

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** After a turn of over 3 s.

**Cause.** The event loop stands still during the caller's turn, and the silence timer ran on.

**Fix.** Silence is counted in waits of 0.1 s, of which a turn uses up one.

**Test.** `python/tests/test_subscriber_turns.py`.

**Cost.** None.
