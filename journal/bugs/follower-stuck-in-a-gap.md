# Followers hung in a gap, or crawled through it

**Found by** testers (models) of release 0.8.0: `watch` asked for ever for a page over 64 MiB, and `after=0` needed hours.

**Cause.** Pages always had 120 steps, and an answer that was too long counted as an outage.

**Fix.** A page that fails is halved, and waiting is said. After a page with no result, the whole gap is asked for at once.

**Cost.** None. **Test.** `python/tests/test_places_of_followers.py`.
