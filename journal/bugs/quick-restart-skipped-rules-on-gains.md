# A publisher's quick restart made rules on gains skip a version

**Found by** a model that tested a rolling upgrade: three of seven runs told `skipped`, and the one that was traced had no gap in its results.

**Cause.** A publisher that is back before the others take over goes on with its own shards. It read just one window of steps, so it had the
returns of the newest version only, and none for the versions that it had missed.

**Fix.** It reads 16 steps more, as it does of a list's results.

**Test.** `Rules.OnGainsMissNoVersionAsAllPublishersRestart` in `tests/sim/cluster/rules_test.cpp`.

**Cost.** In trading time only the steps tell which took a place, so a start reads two windows.
