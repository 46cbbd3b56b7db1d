# A site that was added later had no copy of earlier splits

**Found by** a tester (a model), as a lead.

**How it showed.** The main log was backed up, a split was given, and a site was added and fed prices across it. After a restore of the main log,
the site sent its prices again at once, and the split counted as a move, with no mark. The same came of a site that was down during `comove split`, and,
with no warning, of a cluster file that did not list the site.

**Cause.** Only the command gave sites their copies, so only those that it knew and reached had one.

**Fix.** The main log's leader tells each gateway of a site all the splits that a person has given, ahead of its first receipt, and each further one as it is committed.
The site's leader logs those that it lacks. The newer stamp wins, as [before](splits-between-logs.md). The command still asks each site, so that it can warn.

**Rejected.** Having `sites add` copy them: the site does not run yet. Handing on the splits that `feed` finds too: those are stored with their own line's quotes.

**What is left.** A site that is cut off from the command until it has sealed a later price gets no copy, and the command warns of that. Splits from before 0.7.0 have no stamp, and are not handed on.

**Cost.** A small message for each such split, to each gateway of a site, at each new link or leader. No format changes.

**Tests.** `OneFromBeforeTheSiteRanOutlastsARestoreOfTheMainLog` and the one after it, in `tests/sim/sites/splits_test.cpp`, and
`test_so_does_a_site_that_was_added_after_the_split` in `tests/e2e/test_splits.py`.

**A changed test.** `ACorrectionThatTheSiteMissedIsNotUndoneByIt` failed with the fix. It holds up for good each link that brings the site a split, and that now cut the site off from the main log.
It now blanks the main log's copy, expects the same moves, and also checks that the site never had the correction.
