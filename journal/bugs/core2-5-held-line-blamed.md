# A line that the leader did not read was sealed without

**Found by.** A model that tested the core.

**How it showed.** In a backfill beside a thin line, a declared line's quotes counted late while a batch of it waited.

**Cause.** The bound on open windows, a fix of this release, held lines back, but only a book full of prices excused
their silence.

**Fix.** One function says whether there is room for a line, for reading and for excusing.

**Test.** `ALineThatIsNotReadForTooManyWindowsIsNotBlamedForStandingStill` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** None.
