# `Groups` could be left without a `Graph`

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** After a slow subscriber reconnected.

**Cause.** A graph that the publishers no longer held stayed awaited until it fell off the list.

**Fix.** Once every link has passed over it, or 64 later ones are awaited, Python and `watch` give a graph that is
`not_kept`.

**Test.** `python/tests/test_subscriber_turns.py`; `tests/unit/screen/merger_test.cpp`.

**Cost.** None.
