# Leaving a `subscribe` loop could hang

**Found by.** Model testers of release 0.4.0 (clients, operator).

**It showed.** Mostly after slow turns.

**Cause.** websockets swallows a cancellation while it closes a socket, and each link was cancelled once.

**Fix.** Links are cancelled until they have ended.

**Test.** `python/tests/test_subscriber_turns.py`.

**Cost.** None.
