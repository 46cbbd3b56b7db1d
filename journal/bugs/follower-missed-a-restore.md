# Followers missed a restore

**Found by** testers (models) of release 0.8.0: one whose backup lacked the view, and one that came while Python's `follow` was catching up.

**Cause.** A gap called `view not in force` or `deleted` counted as a result that stands. Pages of history were read with no check between them.

**Fix.** [The log's identity](../followers-and-the-logs-identity.md) decides, and is read with each page.

**Cost.** One more request for each page. **Test.** `python/tests/test_places_of_followers.py`.

**A regression.** A tester (a model) held a follower up from before a backup until after the restore. An old result in its queue led to the check, which stored the new log's identity, and the queued void results then passed unchecked.
A stream now starts again whenever the identity has changed. The test is `test_results_that_were_queued_through_a_restore_are_not_kept`.
Another tester held Python's follower at its very first message, a `stale`, before it knew any identity. It now starts its stream again then too (`test_a_follower_that_is_held_at_its_first_message_gives_no_void_result`).
