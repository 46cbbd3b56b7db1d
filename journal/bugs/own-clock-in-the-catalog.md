# A machine's own clock was written into the catalog

**Found by** a model that set clocks wrong on real processes. With a clock nine days slow, a confirmed sign-out or `revoke --all-sessions` was undone by the next change.
One change at a publisher that was an hour fast locked a view's owner out for that hour.

**Cause.** The expiry of an ending, and of an owner's allowance of changes, came from the writer's wall clock. The log expires entries by the cluster's.

**Fix.** Publishers, gateways and `comove tokens` take every such time from the gateways' clocks: endings, allowances, the lives of tokens and sessions, and audit lines.

**Test.** `test_wrong_clocks_neither_undo_a_revocation_nor_lock_an_owner_out`.

**Cost.** `comove tokens` opens one more link to each gateway.
