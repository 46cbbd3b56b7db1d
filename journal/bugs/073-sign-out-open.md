# A cookie works after its sign-out

**Found by** model testers of results and of security.

**How it showed.** A copy of the cookie or ticket read everything for the rest of its week.

**Cause.** A ticket is a signed time of expiry, and nothing else.

**Fix.** None. A ticket must be good at every publisher and across their restarts, and publishers store nothing. So a refusal of one ticket has to be stored where all can read it, which is a new kind of record in the log, written on a viewer's request. A list in one publisher's memory would revoke nothing, since the ticket would still work at the other. Changing the view token revokes all.

**Why nothing less will do.** Take two runs that differ only in whether a viewer signed out, and then restart every publisher. Unless the sign-out reached a disk, they now know the same in both, and must answer the ticket alike. To refuse it in both signs every viewer out at each restart, though a killed publisher must cost a screen no more than a moment. A short ticket that the page renews does not help, since a copy renews as well.

**Test.** `tests/bugs/test_results.py`, expected to fail.

**Fixed in 0.6.0** by a list of ended sessions in the catalog: see [users](../users.md). The test is now in `tests/operations/test_users.py`.
