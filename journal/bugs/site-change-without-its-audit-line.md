# A site's gateways can be changed or restored with no audit line

**Open. No fix was built.**

**Found by** a model, by reading. The test shows it for a restore.

**How it shows.** With the main log out of reach, the command does its work at the site, and warns that the change may be missing from the audit trail. It is.

**Cause.** The trail is in the main log, and the command writes the line itself.

**Where to start.** To refuse would keep a cut-off site from being repaired. The site's leader should write the line when its roster changes, and keep it in `unsent-audit` as it does a split's.

**Test.** `tests/operations/test_operators_trail.py`, since [the fix](../one-way-to-change.md#audit-lines-of-sites).
