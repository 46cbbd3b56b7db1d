# Four faults of the shelf beside limits

**Found by** a model tester, on real processes, after [the fix of refills](refill-leaves-out-the-shelf.md). The second came with that fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a limit, refills still lost the quotes before a hole, if 0.6.0 had made the restore or a leader had lost `retained`. | With no record, the limit was taken to have dropped all before the first `segment-*`. | In a log with losses, the shelf is owed. | `Holes.ALeaderWithNoRecordOfItsDropsStillOwesItsShelf` |
| `export` called lost what a limit had dropped under 0.6.0, if that was lifted since. | With no record and no limit, all was owed. | Without a lossy restore, what every voter denied having, or what led to a shelf, was dropped. | `BackupStarts.OneOf060GoesByWhatEveryVoterHadDeniedHaving` |
| At a size limit, `export` left out the whole shelf. | The history file beside it was deleted first. | The shelved files that it covers go first. | `Holes.ASizeLimitDropsTheShelfBeforeTheHistoryThatItNeeds` |
| After a long outage, a gateway was `ready` 5 s before its shelf could be read. | It had asked for that history in vain before the files were shelved. | That does not count for what starts on the shelf. | `OnlyCopy.ItIsNotReadyUntilWhatItHadCanBeRead` |
