# One failed write made a refilling gateway ready

**Found by.** A model that tried the suspects in the journal.

**How it showed.** After one EIO on its first history file, a wiped gateway was `ready` with no history.

**Cause.** Its own disk's error was filed as "no peer has it".

**Fix.** The range stays wanted and is tried again after a second, and `status` gives the error.

**Test.** `AReplicaThatCannotStoreItsHistorySaysSo` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** None that was seen.
