# A dead timely line made a site seal without its delayed one

**Found by.** A model that tried the other testers' leads.

**How it showed.** One log waited for the delayed line, and the site did not.

**Cause.** The main log told the site that one line was timely, and how far another had come.

**Fix.** Both logs use `Sealer::is_timely`, which asks both of one line.

**Test.** `ADeadLineElsewhereDoesNotHurryADelayedOne` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
