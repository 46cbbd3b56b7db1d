# A site that started empty dropped its declared line from `missing_lines`

**Found by.** A model that reviewed release 0.4.0.

**How it showed.** The line was no longer named, and its producer was told of a newer run.

**Cause.** The main log took the empty list of a new log for the site's.

**Fix.** It knows a site's log by its identity, and refuses another until `retire site.NAME`. Which declared
lines are awaited follows from the sites' present lists. See
[sites.md](../sites.md#6-a-site-that-has-forgotten).

**Test.** `ASiteThatStartsEmptyIsRefusedUntilItIsRetired` in `tests/sim/sites/absence_test.cpp`.

**Cost.** A site that has lost all its disks takes no quotes until it is retired.
