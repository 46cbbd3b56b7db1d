# Streams that set the same positions were slow

**Found by** a tester (a model), who read the fix for [late trades](../late-trades.md).

**How it showed.** Such streams made a half to a seventh of the batches that they made in 0.8.0.

**Cause.** They must take turns, but each turn waited several times. A batch that had given way waited for the pool's 20 ms, in which another overtook it again. Each conflict also doubled a pause. A caller that got 412 asked for a new revision first.

**Fix.** A batch that has given way, or repeats an overtaken one, goes with the next change. Its first four conflicts cost no pause. A 412 has the revision to go on with, which the command and the Python client use. What voids a batch is unchanged.

Batches a second, from streams at three publishers that each wait for their answers. One run of 2.5 s each, on one machine.

| Streams | Each batch sets | `Seen-Revision` | 0.8.0 | Before | Now |
|--:|---|---|--:|--:|--:|
| 4 | One and the same position | No | 201 | 113 | 191 |
| 12 | The same | No | 600 | 298 | 565 |
| 12 | Ten of a hundred | No | 600 | 257 | 564 |
| 4 | One and the same | Yes | 197 | 104 | 293 |
| 12 | The same | Yes | 598 | 107 | 409 |
| 12 | Ten of a hundred | Yes | 598 | 82 | 368 |
| 4 | One in each of 100 books | Yes | 199 | 89 | 180 |

**What stays.** With `Seen-Revision`, one position takes one batch in each round trip, since only its caller can say that it is still wanted. Turns go by a race, so the p99 of twelve streams on one position is 760 ms, as before.
Not built: letting a batch overwrite those that were asked for before its caller's last sign of life. That would pass all in the second round, but 412 would no longer mean what the API says.

**Cost.** A publisher with contested batches sends a change in each round trip, and not every 20 ms.

**Test.** `Jobs.OnlyAPooledChangeThatHasNotGivenWayWaitsForThePoolsPeriod`.
