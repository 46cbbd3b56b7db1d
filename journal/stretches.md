# Searching history side by side

A backfill with every version made 55 versions a second at `desk`, and the goal is 220. Each version's searches started from the last version's groups, so a judge kept 2.3 cores busy.

    python3 bench/end_to_end/recovery.py backfill --seconds 1000 --seed 6011 --quality 48

On a 32-core AMD EPYC virtual machine. The rates include the 2 s or so that `feed` takes to start and end.

| Each on top of the last | Versions a second | Largest group matched | Members, in the worst window |
|---|---|---|---|
| One by one | 51, 53, 55 | 144 of 144 | 99.0% |
| Eight graphs are copied, searched at once, and then drafted in turn | 79, 82, 80 | 144 | 98.7% |
| 16 threads, not 8 | 89, 86, 91 | 144 | 99.2% |
| Moves, searches and drafts overlap. Another machine, whose host starved the first run. | 81, 95, 99 | 144 | 99.0% |

A version's searches start from groups up to eight versions old. Before its draft it gets the last version's groups as candidates, and ties go to them. The quality did not suffer.

## What limits it

We had expected 150 to 200. A stretch of eight still takes 58 ms, against 68 without the overlap, and we have not found out which part of it is serial. Behind that stand two more limits:
a correlator takes 5 to 6 ms for a version, and a result is proposed only once the last has been committed, which takes about as long. So this design ends near 180.
The processor time, 0.2 s a version over all nodes, would fill these 32 cores at about that rate too, since both judges and both correlators do all the work.

## Small markets go one by one

The first version failed a test that compares a fed cluster's events with a replay's, on 60 instruments. Equally large cliques had been tied another way, depending on where
the stretches were cut, and a group was reported as formed five steps sooner. Both answers were valid. But at that size replays with 13 seeds gave the same events, and stretches gain nothing there.
So they begin at 2,000 instruments, where we expect the judge's seed to decide such ties anyway. The simulator's judges with tiny limits use them at any size.
They end at 12,000, to bound the copies at 130 MB. Nothing above 4,000 was timed.

## One judge is enough

Session 3. The goal was 300 versions a second, and **it is missed: the rate did not change.** On 16 cores a version took 150 ms of processor time: 38 in each judge, 12 in each correlator and 16 in the searchers. 300 a second allow 53.

A judge now searches history only if no other has had a result for 300 ms, and otherwise just follows the graphs. Whoever is first keeps the work, even if it is the slower one.

| In turn, 1,000 versions at `desk` | Versions a second | Cores of the judges |
|---|---|---|
| Both search | 75, 82, 89 | 6.1, 6.3, 6.5 |
| One stands by | 82, 91, 87 | 3.5, 3.9, 3.5 |
| And stretches of 14, not kept | 80 | 3.4 |

I had expected the freed cores to show. But three stages each take a version at a time: the judge 8 ms, a correlator 6, and the commit of a result 3.7, where 300 a second allow 3.3.
The stretches had 6.5 versions on average, so the 24 that may be sealed ahead are probably what keeps the judge short. All four must change: a longer lead, which the ledger stores; correlators that take versions in turn; a chain of results in one proposal; and stretches that overlap.
