# A cookie works after its sign-out (open)

**Found by** model testers of results and of security.

**How it showed.** A copy of the cookie or ticket read everything for the rest of its week.

**Cause.** A ticket is a signed time of expiry, and nothing else.

**Fix.** None. A ticket must be good at every publisher and across their restarts, and publishers store nothing. So a refusal of one ticket has to be stored where all can read it, which is a new kind of record in the log, written on a viewer's request. A list in one publisher's memory would revoke nothing, since the ticket would still work at the other. Changing the view token revokes all.

**Test.** `tests/bugs/test_results.py`, expected to fail.
