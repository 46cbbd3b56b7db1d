# Followers lost their first results

**Found by** testers (models) of release 0.8.0: after a crash at the first message, and after a first start at night.

**Cause.** A view got a place only once a result had been handled.

**Fix.** It gets one before its first message, and when it is stale. A follower that has never reached a publisher still has none.

**Cost.** One write. **Test.** `python/tests/test_places_of_followers.py`.
