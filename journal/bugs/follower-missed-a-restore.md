# Followers missed a restore

**Found by** testers (models) of release 0.8.0: one whose backup lacked the view, and one that came while Python's `follow` was catching up.

**Cause.** A gap called `view not in force` or `deleted` counted as a result that stands. Pages of history were read with no check between them.

**Fix.** [The log's identity](../followers-and-the-logs-identity.md) decides, and is read with each page.

**Cost.** One more request for each page. **Test.** `python/tests/test_places_of_followers.py`.
