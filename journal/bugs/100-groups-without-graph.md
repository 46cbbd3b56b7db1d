# `Groups` could be left without a `Graph`

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** After a slow subscriber reconnected.

**Cause.** A graph that the publishers no longer held stayed awaited until it fell off the list.

**Fix.** Once every link has passed over it, or 64 later ones are awaited, Python and `watch` give a graph that is
`not_kept`.

**Test.** `python/tests/test_subscriber_turns.py`; `tests/unit/screen/merger_test.cpp`.

**Cost.** None.

**Second fix.** A publisher passed over such graphs in silence, so a bare client never heard of them, and ours only
with a later graph. It now sends one `not_kept` for all of them. The page's merger dropped them, and now does as the others do.
`tests/traces/graphs_not_kept.json` and `tests/e2e/test_returning_screen.py` show it.
