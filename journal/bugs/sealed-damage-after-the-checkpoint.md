# A restore never ends if a sealed entry after the checkpoint is lost (open)

**Found by** a model tester, on real processes. 0.6.0 does the same.

**How it showed.** A backup was taken between a seal and the next checkpoint, and one entry between the two was damaged. `gateways found` waited for a leader without end.

**Cause.** The restore accepts the entry as a hole, but only a checkpoint can stand in for a lost entry.

**Not fixed.** It was found too late for an attempt. The restore should record where the log ends, and each founder set aside what follows, as [in an open segment](damage-after-the-checkpoint.md).

**Test.** `Holes.OneAfterTheCheckpointDoesNotStopARestore` is expected to fail.
