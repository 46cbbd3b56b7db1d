# A site that was founded anew could not be archived

**Found by** a model that tested the operator's commands.

**How it showed.** `archive set` refused the cluster's own places, every backup failed, and a restore took the site's former log with exit 0.

**Cause.** The site's folder still had the former log, and its name cannot differ. A restore did not compare that log with the one that the main log knew.

**Fix.** Once the main log has accepted the new log, `archive set` takes the folder over and keeps the former state. A new site starts with the main log's limits. Restoring the former log needs `--accept-loss`.

**Test.** `tests/operations/test_archive_slips.py`.
