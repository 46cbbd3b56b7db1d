# A restore revived revoked tokens, and an interrupted one told nobody

**Found by.** A model, as a tester.

**How it showed.** A token that was revoked after the backup worked again. If `found` was interrupted, the next run said "already founded", named
no token, and the audit trail had no restore.

**Cause.** Revocations are in the log. The warning and the audit line were the last steps of the one process that had drawn the new identity.

**Fix.** The lineage records the restore. The leader of such a log ends all sessions, moves tokens and shares to entries that grant nothing, and
writes the audit line in the same change as the mark that this is done. No gateway shows the catalog before then. `found` only reports what is
recorded. [The design](../restores.md) has the options.

**Cost.** After every restore of a cluster with users, people sign in again, and programs with named tokens and readers of shared views wait for
`comove tokens reinstate`. Growing from one gateway is a restore too. A restore by 0.6.0 holds nothing at the upgrade, and its `found` is refused by newer gateways.

**What no rule closes.** Copies that can run as they are grant their access until `found --restore` is given. One copy among empty folders cannot run.

**Tests.** `tests/operations/test_restoring.py`. `test_users.py` had asserted that the token and a signed-out ticket work again, and now asserts the opposite.
