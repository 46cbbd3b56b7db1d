# Commands took the sites from the caller's file

**Found by** a model that tested the operator's commands.

**How it showed.** With the file from before `sites add`, a moved archive, a backup, an export and an upgrade each left the site out, with exit 0. After a site was removed, every restore failed.

**Cause.** The archive's list of sites was whatever the last `archive set` had in its file, and the other commands asked nobody.

**Fix.** The main log says which sites it has heard and which are gone, and its checkpoint says so for a backup, old ones too. The list in the plan is deleted. We first meant to skip each listed site that the main log had not heard. That would have left out one that was founded a moment before, so only gone ones are skipped. It costs a command one query.

**Test.** `tests/operations/test_archive_slips.py`.
