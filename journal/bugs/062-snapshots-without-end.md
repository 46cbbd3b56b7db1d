# A restarted judge is sent snapshots without end

**Found by** a model tester of results.

**How it showed.** With eight views of 12 MB each, some views never had a graph again.

**Cause.** As [the greeting](061-greeting-without-end.md): one view's snapshot made the caller slow for the others. Relays had the same mistake, with a grace of half a second.

**Fix.** The same `BacklogWatch`. A view that is current stays so, and so the last views get their turn.

**Test.** `CorrelatorTest.ACallerThatIsStillReceivingItsSnapshotGoesOnGettingFlips`.
