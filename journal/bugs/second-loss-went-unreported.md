# After one lossy restore, a later loss went unreported

**Found by** a tester (a model), on real processes. With three gateways it was new since 0.6.0.

**How it showed.** A log was restored with a small loss in its open segment, and the operator set a line's cursor to 400.
Later a sealed segment with 200 of those rows was missing from a backup. `gateways found` reported a plain restore, and the
cursor stayed at 400. A single gateway did not stop.

**Cause.** So that one loss would not void the cursors at each later restore, everything up to `damaged_through` was excused.
That is the first restore's end, and says nothing of what was lost.

**Fix.** A restore records its holes in `Lineage.holes`: the stretches that no folder has in a sound segment, and those for which
none has even a damaged file. Gateways report all that they lack, and `has_lost()` excuses only those holes, both for the command and
for a single gateway's halt.

- A lost end is no hole, since the source writes an entry in place of each lost one.
- A follower starts afresh after a hole, and shelves what came before. So in such a log, sound shelved segments count as kept.
- The plan was to add to the parent's holes. They are worked out anew instead, so that a segment which was put back is owed again.
  That alone reported one loss twice: a restore from all folders shrank the hole by what followers had copied, and the next one, from the source alone,
  found it larger. So a segment that is still damaged stays accepted as a whole.

**Cost.** Two new fields, `Lineage.holes` and `SeatReport.partial`. A roster must fit a Hello, so beyond 24 holes the closest are joined.
A log that 0.6.0 restored with a loss has no such record. Its next restore reports the holes once more. Until then a single
gateway goes by `damaged_through`, as it did in 0.6.0.

**The fix caused two bugs,** which another tester found. Shelved segments counted as sound, but the check before a restore did not read them, so a cursor passed over 138 lost rows.
And when a limit dropped one, it was still owed, so a plain restore reported a loss. The check now reads the shelf, and dropping from it moves what is owed.

**Tests.** `SecondRestore.*` and `LoneLoss.BeforeTheEndOfAnEarlierRestoreStopsItAgain`.

## Holes by entry

Recording whole segments left two more bugs. Further damage in an accepted segment went unreported. And once a limit had dropped such a segment from the source,
nobody had a file for the followers' hole, so a restore called it newly missing.

**Fix.** The scrub and the repairer now find out which entries of a damaged segment no read can give. Reports and holes list just those, so `partial` and the two kinds of hole are gone.
Followers [copy the rest of the segment](refill-leaves-out-the-shelf.md), so all folders have the same holes. Holes that are joined record how many sound entries lie between, so a further loss there shows too.

Three smaller bugs, which a model had found by reading or as a tester, went with it:

- The check before a restore waited for a repair to fail, which a nearly full disk never let begin. It now waits only for the scrub.
- Thinning took a segment that would not open at the start for missing, and left its steps out at once. It now needs the scrub's word for that.
- Two folders with different entries of one segment damaged counted as a loss.

**Cost.** Each pass of the scrub reads all of a damaged segment, entry by entry.

**Tests.** `SecondRestore.ReportsMoreDamageInADamagedSegment`, `SecondRestore.NorADamagedSegmentThatALimitHasDropped` and `Holes.*`.
