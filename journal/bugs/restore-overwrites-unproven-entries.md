# A lossy restore wrote barriers over entries that another folder had sound

**Found by** a tester (a model). It came with [the rebuilding of the source](lossy-restore-lost-its-leader.md).

**How it showed.** The restore announced a loss each time.

1. The newer folder was cut short, and the older was a crashed leader's. 20 of its 220 rows were left.
2. Of two copies of one backup, the source had no open segment, and the other half of it. 199 sound entries became barriers.
3. The same, but the other had a hole. Its 14 entries after the checkpoint were left out.

**Cause.** In the first two, the entries' term ended in the lost stretch, and nothing stored said whether the next leader had kept them.
In the third, the source took nothing beyond its checkpoint from a peer.

**Fix.** A checkpoint records where the last 1,024 terms end (`term_ends`), as seen in the entries that were applied. That proves an entry committed.
Beyond the checkpoint, the source takes an entry that goes on from its last: it has the same term, or follows that very entry in its own folder.

The first fix only set the entries aside. Taking them unproven could put quotes into the log that its checkpoint never saw.

**Limits.** A checkpoint of 0.6.0 records no ends, so with it such entries are still only set aside.
By reading, a source that restarts just when its log has reached the checkpoint does not ask again for what lies beyond. That stays in the peer's `aside-*` file.

**Cost.** About 16 bytes of a checkpoint for each term.

**Tests.** In `LossyRestore`: `TheCheckpointShowsThatEntriesOfAnEndedTermWereCommitted`, `ACopyWithOnlyItsCheckpointTakesAllThatIsSoundInADamagedCopy`,
`EntriesThatALaterLeaderUndidAreNotTaken` and `EntriesThatNothingShowsToBeCommittedAreSetAside`. `RandomLossyRestores` no longer excuses a folder that is cut short.
