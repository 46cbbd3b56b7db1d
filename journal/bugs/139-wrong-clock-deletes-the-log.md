# A clock that jumped by a year deleted the log

**Found by.** A model that tried the suspects in the journal.

**How it showed.** One gateway's clock was a year ahead for 2 s, and it deleted its segments under a limit of
three days.

**Cause.** Files were stamped and aged by the machine's own clock.

**Fix.** `AgeClock` goes by the median of the gateways' clocks. A lone gateway has only its own, so a jump of
a minute or more also counts only once it has lasted an hour, as does a start more than an hour from the
newest stamp. Meanwhile files get the later time and expire by the earlier. A stamp from the future is passed
over, so that it cannot hold retention up.

**Test.** `AClockThatJumpsByAYearDeletesNothing` and the two after it in `tests/sim/log/only_copy_test.cpp`.

**Cost.** After an outage of over an hour, limits in days wait for an hour. Limits in bytes do not.
