# A site that was restored alone left the archive, unnoticed

**Found by** a tester (a model). Release 0.8.0 has it too.

**How it showed.** A site is restored from a backup, or with `--read-only`. `archive set` then refuses the cluster's places. `verify` passed them, and a later restore took the site's former log with exit 0.

**Cause.** A site's log was taken for replaced only if its origin differed, and a restore keeps that. Nothing compared what the main log knew of the site with the site's restore point.

**Fix.** A site tells the main log what it was restored as. `restore` and `verify` compare that with the site's point and the owner of its folder. They also compare the times of the two points, if the main log has heard more of the site than its point has.
That covers archives of 0.8.0, and a site whose uploads have failed for over ten minutes. `verify` now also fails for a site that was founded anew.

**Not chosen.** Comparing only how far the main log has heard the site. The logs upload at different moments, so half of all sound restores would be refused, and any margin lets a short life of the restored site through.

**What stays.** Such a site comes back into the archive only when that moves to new places. If every machine is lost before the main log's next upload, the place cannot know.

**Test.** `test_a_restore_has_a_sites_later_quotes_or_says_that_it_lacks_them` in `tests/operations/test_archive_slips.py`.
