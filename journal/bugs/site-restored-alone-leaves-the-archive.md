# A site that is restored alone leaves the archive (open)

**Found by** a tester (a model), with `archive_restores_a_site_that_has_left_it`. Release 0.8.0 has it too.

**How it shows.** A site is restored from a backup, or with `--read-only`. `archive set` then refuses the cluster's places. `verify` passes them, and a later restore takes the site's former log with exit 0.

**Cause.** A site's log is taken for replaced only if its origin differs, and a restore keeps that. Nothing compares how far the main log has heard the site with the site's restore point.

**Not tried yet.** That comparison, in `restore`.

**Test.** `tests/bugs/test_site_restored_alone.py`, which is expected to fail.
