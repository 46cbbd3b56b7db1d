# A backfill within all bounds burst the checkpoint

**Found by.** A model tester of release 0.4.0 (log).

**It showed.** 64 lines of a thin market, each of another period, made the gateway abort at every start.

**Cause.** Open prices were bounded by their count. A window of one price costs more than twice as much, and a site's counts and twins' numbers were not counted at all.

**Fix.** They are bounded in bytes too. At 64 MiB lines that are ahead wait, at 128 MiB new runs wait, and at 160 MiB no line is read and no window waits. See [015](015-early-results-burst-the-checkpoint.md).

**Test.** `tests/unit/gateway/budget_test.cpp`: `OpenBytesCoverWhatThinTwinsOfASiteAddToACheckpointUntilItIsSealed`, `ThinLinesThatBurstItAreSealedWithoutWaitingAndFitACheckpoint`.

**Cost.** In such a backfill, a run that waits for room may be sealed without, and is then named.
