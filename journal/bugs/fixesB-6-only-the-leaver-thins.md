# `replace` gave up the oldest results when only the leaver thinned

**Found by.** A model that tested the fixes of the log.

**How it showed.** All three gateways had the same `retention_bytes`, and one also a limit on quotes, so it
alone had the oldest results. Replacing it lost them.

**Cause.** The fix of 141 compared only the limits on the whole log for results.

**Fix.** Under a limit in bytes, a gateway that stays must also thin no later than the one that leaves.

**Test.** `TheOnlyReplicaThatThinsStaysForTheResultsThatItHadRoomFor` in `tests/sim/log/only_copy_test.cpp`.

**Cost.** None that was seen.
