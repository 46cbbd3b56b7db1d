# A follower's check for restores held up its messages

**Found by** testers (models) of release 0.8.0. A result 8 s old passed as timely, `stale` came after 26 s or never, and 80 views never caught up.

**Cause.** The check blocked between a message's ageing and its showing, and was made for each view at each break.

**Fix.** `stale` goes first, a result is aged again, and [one reading](../followers-and-the-logs-identity.md) serves all views. `stale` then came after 1.5 s, and 80 views had 1,600 of 1,600 results.

**Cost.** None. **Test.** `python/tests/test_places_of_followers.py`. Only the tester's script covers the 80 views.
