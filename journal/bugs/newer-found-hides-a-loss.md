# A newer `gateways found` restored gateways of 0.6.0 without seeing their losses

**Found by** a tester (a model), before the release.

**How it showed.** The command said nothing of a loss, and a cursor of 1,000 stood for 502 stored rows.

**Cause.** Reports now list the entries that are lacking and sound, in place of one flag. A report of 0.6.0 lists none, and counted as whole.

**Fix.** Every report of this release lists a sound stretch. No restore is planned from a folder whose report has none.

**Cost.** None.

**Test.** `Roster.NoRestoreIsPlannedFromAReportThatCannotTellOfLosses`.
