# One floor for group ids

**The problem.** No two groups of a view may share an id, even after a restore. A restored log does not know what its lost end gave out,
nor whether the same backup was restored before. Release 0.8.0 allowed the lost time one id a millisecond, and a backfill gave 93,074 in 23 s.

| Option | Why not |
|---|---|
| Bound the lost ids by the lost *versions*, 100 for each second of market time | True for one restore. A restored log can backfill those versions again, so a second restore of the same backup lands inside the first one's range. |
| A random block for each restore | Ids must rise, and stay under 2⁵³ for browsers. That leaves about 20 bits of chance. |
| The floor is the clock, in units of 10 µs | The simplest, and needs nothing of the backup. But every id after a restore has 15 digits, which spreadsheets round and no column has room for. |
| **Keep the floor relative to the backup, and make the rate a rule** | Chosen. |

**The rule.** A leader charges each seal 10 µs for each group that a result may have, and waits if it is over 50 ms ahead of the clock. So
time bounds ids because the leader sees to it. That allows 10,000 versions a second with ten groups, and 1,000 with a hundred. The backfills
that were timed made 130 to 1,000. A restore rounds its floor up to a block, and its leader then waits out what that has added, 150 ms.

The floor stays in the catalog, so no format changes. The leader raises it as its first change, and before the ledger forgets the chain of a
dropped list view. A list view gets it with its greeting, since the step that it first answers may be older than the restore.
On a real cluster, a list that had the id 1 was dropped, 16,600 others came and went, and it was made again: its group got 10,000.

**Cost.** Ids after a restore have two more digits: nine after an hour's loss, ten after a day's. Feeding 5,000 steps took 15 and 27 s against 17 s, on a machine
with a load of 90, so no difference could be seen.

**Left.** It rests on the clocks of the old and the new gateways agreeing to within the time between them.

**A wrong guess.** A version that the backup had sealed and not answered has the old floor. That seemed harmless, as the same window gives the same groups. But the lost
end may have skipped that window, and [a tester showed it](bugs/group-ids-used-again.md). So the leader now lifts new ids to the floor as it logs a result.
