# A file fed through a site got 10 results of 4,000

**Found by.** A model that tested sealing.

**How it showed.** Plain `feed` on a site's line exited 0, and nearly all its versions were never computed.

**Cause.** That results were asked for was kept in the run of `site.NAME`. A pulse after the last part began a
new run, which asked for nothing.

**Fix.** `asked_for` reads the site's own state, which outlasts runs.

**Test.** `HistoryStaysPacedAfterItsLineHasEnded` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
