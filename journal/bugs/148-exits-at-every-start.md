# A gateway exited at every start on a full disk or a bad sector

**Found by.** A model that tried the suspects in the journal.

**How it showed.** One that had an empty open segment on a full disk, or an unreadable sector in its open
segment, could not start.

**Cause.** Recovery rewrote the empty file, and read the other in one piece, in a constructor where any error
ends the process.

**Fix.** The header is written in place, and if that fails the ordinary retries take over. A gateway with
peers reads around bad sectors, and treats them as damage.

**Test.** The last two in `tests/sim/log/readiness_test.cpp`.

**Cost.** None that was seen.

**Also.** A lone gateway still refuses to start on a read error there, since the error may pass and it has the
only copy.
