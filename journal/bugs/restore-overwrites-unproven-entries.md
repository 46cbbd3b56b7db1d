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

**No fix exists for that.** An older folder ends with a batch that its leader had stored just before it crashed. In one history the next leader kept the batch.
In the other it undid it, and the producer sent it again, which was refused if its prices had gone stale, or stored with other seals around it. The newer folder is cut before that place.
Its checkpoint holds the state at its own entry, and nothing of the way there, so both histories can leave the same bytes. To take the batch would give the second a log that its results never came from.
To refuse would leave both without any log. So the restore reports the loss, voids the cursors, and keeps the batch aside.

**Cost.** About 16 bytes of a checkpoint for each term.

**Tests.** In `LossyRestore`: `TheCheckpointShowsThatEntriesOfAnEndedTermWereCommitted`, `ACopyWithOnlyItsCheckpointTakesAllThatIsSoundInADamagedCopy`,
`EntriesThatALaterLeaderUndidAreNotTaken` and `EntriesThatNothingShowsToBeCommittedAreSetAside`. `RandomLossyRestores` no longer excuses a folder that is cut short.
