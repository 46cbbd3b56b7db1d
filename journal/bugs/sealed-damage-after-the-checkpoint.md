# A restore never ended if a sealed entry after the checkpoint was lost

**Found by** a model tester, on real processes. 0.6.0 does the same.

**How it showed.** A backup was taken between a seal and the next checkpoint, and one entry between the two was damaged. `gateways found` waited for a leader without end.

**Cause.** The restore accepted the entry as a hole, but only a checkpoint can stand in for a lost entry.

**Fix.** If no folder has the entry, and no checkpoint covers it, the restore records that the log ends before it (`Restore.ends_at`). Until it has had a leader, each founder sets aside what follows at its start.
The command reports that, as [for an open segment](damage-after-the-checkpoint.md), and exits with 1.

If no folder has a checkpoint or the first entry, it refuses. The first rule for that saw only damage in a sealed segment. A model tester then had an empty log founded in silence, with that entry in an open one, and an endless wait with the first segment missing.

An older folder's open segment at first counted as having the entry. But that folder never learns that its copy is committed, so the restore still hung. Now the log goes on from that folder, and the rest is reported as left out.

A log that was once restored with a loss in its open segment has barriers for those entries. If a later backup of it had lost its checkpoint, the restore also waited without end.
Now a gateway that is stopped by a barrier reports that entry as lacking, and the command ends with an error if no gateway has got further. It cannot refuse sooner, as only applying the log finds the barriers.
To refuse every log that was ever damaged would turn away those with no barrier, which can be restored. The tests are `LossyRestore.ALaterBackupOfItsLog...` and the last of `test_lost_entries.py`.

| Option | Verdict |
|---|---|
| Rename the sealed segment to an open one, and let recovery cut it | By reading: a single gateway would halt again at the damage. |
| Look for entries to join in all the later segments | By reading: without a checkpoint that is the whole log, in memory. Only the segment with the damage is searched. |

**Cost.** The quotes after the entry are only in `aside-*` files. With the checkpoint lost too, that may be most of the log.

**Tests.** `LateHoles.*`, `LossyRestore.WithNoCheckpointAndABadFirstEntryNoEmptyLogIsFounded` and `RandomCutRestores`.
