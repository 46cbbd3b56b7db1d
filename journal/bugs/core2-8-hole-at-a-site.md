# A twins' hole at a site was named by the site's windows

**Found by.** A model that tested the core.

**How it showed.** With the site ahead, or the main market closed, results lacked a hole's quotes and named nothing.

**Cause.** The site listed only the newest hole that its own window reached, and the main log kept only the last list.

**Fix.** The site lists the span of them all, and says how far back it looks. The main log keeps what falls behind that as a loss,
until its own windows have passed it.

**Test.** `AHoleIsNamedByTheMainLogsWindowsAndNotTheSites` in `tests/sim/sites/backlogs_test.cpp`.

**Cost.** Versions between two such holes are named too, and so is one that is filled after the site's window has passed it.
