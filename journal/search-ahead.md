# Searching ahead

## The problem, and how we knew

In release 0.2.0 the judge waited for the farm. On 64 machines that was 20 ms of a 41 ms result at
4,000 instruments, and 75 ms of 147 at 40,000. The searchers had held the graph before for a whole
second, and it differs from the new one by one step in 300. Any one stalled relay also put a result at
its deadline. The judge did everything on its event loop, one view after another, and decoded each flip
three times.

## The two designs

**Awaited,** as before: the new graph goes down the tree, searchers search it until a deadline, and the
judge merges their reports. It is kept in `experiments/critical_path`.

**Ahead:** searchers report on one graph before the next closes. The judge checks those cliques while it
is idle. After the close it applies the flips, repairs them, and searches for a few milliseconds on four
threads.

We did not build a third, in which the farm searches a provisional graph of the 299 known steps. It
needs a second set of flips from every correlator, and ahead met the bar without it.

## Quality

`groups_critical_path --design standard awaited`, on seeds that were not tuned on. Each rank is compared
with a cold search among what the published groups above it leave. There were 6 searchers, and 8 at
`stress`. Awaited searchers did as much work in all as those ahead.

| | First group matched | Ten groups' size | Ranks matched | Planted groups a version late | Likeness, ranks 2-10 |
|---|--:|--:|--:|--:|--:|
| `desk`, awaited | 800 of 800 | 100.0% | 99% | 0 of 32 | 0.82 |
| `desk`, ahead | 800 of 800 | 99.8% | 87% | 1 of 30 | 0.85 |
| `market`, awaited | 796 of 800 | 100.0% | 97% | 0 of 32 | 0.91 |
| `market`, ahead | 799 of 800 | 99.9% | 90% | 2 of 32 | 0.92 |
| `stress`, awaited | 80 of 80 | 100.0% | 99% | 0 of 16 | 0.87 |
| `stress`, ahead | 79 of 80 | 99.1% | 39% | 2 of 16 | 0.91 |

So the largest group is found as often, the lower ranks are a member or two short much more often, and
a group that enters the ranks is sometimes a version late, but never more. The lower ranks are also
steadier, since they follow the true optimum less closely.

## Latency

From a complete set of stripes to a chosen result, on virtual machines. Awaited is release 0.2.0.
Its times run from the judge's finished graph, so they leave out applying.

| | Awaited | Ahead, with applying |
|---|--:|--:|
| 4,000 instruments, 64 machines | 20 ms | 6 ms |
| 40,000, five machines | 79 ms | 35 ms |
| The same after a crash | mostly no searcher heard | 110 ms, with all heard in 27 of 29 versions |
| Window 3,000, 8 views and 100 groups, to the screen | 2.6 to 6 s | 104 ms |

On `hard`, 500 searchers showed a buried group after 1.3 s on average when awaited. Ahead it was 1.3 s
too, over eight groups, and 5 s for a ninth that formed as the feed's history ended.

**We chose ahead.** It gives up exactness in the lower ranks, which the quality bar allows, and takes the
farm's size and health out of the latency altogether.

## How the judge's few milliseconds are spent

We recorded 3,000 versions of `market` with a strong farm's answers, and replayed judges against them.
The reference was the best of six searchers at 70 million units each and a cold search of 280 million.
Each of the judge's four searches had 8 million.

| The four searches | First group missed |
|---|--:|
| All mend ranks, a quarter each | 283 of 2,759 |
| Two mend, and two search only the first group, with one focused turn | 64 of 2,266 |
| The same, with focused turns again and again | 40 of 2,419 |
| One mends and three search the first group | 30 of 3,000 |
| The same, in surroundings of 8 conflicts in place of 16, with shorter turns | 57 of 3,000 |
| As two rows up, but no dives in a focused turn | 16 of 3,000 |
| **And narrowing down before walking** | **13 of 3,000** |
| The same, but only tabu moves, and no full turns | 123 of 3,000 |

The first three rows ran before the recordings were complete.

- **The old explanation was wrong.** We had believed that the first groups which `market` missed lay far
  from the known one. Nearly all shared over 70% of its members. They needed more time in the same place,
  and a third of that time went to dives, which cannot beat a group of hundreds.
- **We expected the farm's reports to help the first group, and they do not.** With two searches on it,
  the judge missed 58 of 2,256 with no farm at all. The farm is there for buried groups, for new ones, and
  for groups too large for the judge to search.
- **A total hid a loss.** One mender seemed to reach 100% of the farm's total on `desk`. The check rank by
  rank then showed that it matched only 65 to 79% of ranks, and that 38 windows of 800 were under 98%. Small
  graphs now have three menders and one search for the first group.
- **Stopping at a proof.** A focused turn often proves a planted group the best among its surroundings.
  Stopping there took the judge from 40 to 16 ms of processor time at `stress`, with no miss, but raised
  `market`'s misses from 9 to 15 in 2,416. So only large graphs stop.

## What the profiles showed

We folded samples of a live judge by their time after the close.

- **The statistics cost more than the graph.** Copying 3,000 members' returns out of 300 slices took 49 to
  58 ms of processor time, over 50 ns for each number, and had been hidden in the wait for reports. The
  copies are now carried from window to window.
- **Stripes share no byte.** A band is eight rows, so its mirror image is one byte of each other row. With
  byte-wide writes, threads apply whole stripes with no lock. We did not apply stripes as they arrive: the
  correlators on the same machine use every core until then. We did not take hashes from the correlators
  either. Hashing in the same pass costs a fifth of it, and the digest then describes the graph that the
  judge really holds.
- **A crash made every pass 100 MB.** With a first group of 20,000, choosing took 330 ms, and checking the
  reports ran on into the next version. A third of it was one loop that tested candidates bit by bit. The
  judge now only repairs such a group, and choosing takes about 100 ms. We did not measure what that costs
  in size.

## The timetable

A report must reach the judge before the next graph, whose time nobody below the roots knows. So a root
guesses it from the last two intervals and sends it with the graph. Searchers report at 60% of it at the
latest. We began with 70%, and after a crash only 4 to 20 of 20 searchers were then heard.

On shared machines the farm would compete with the judge and the publishers at the worst moment. So roots
hold a graph back for up to a sixth of the interval, and searchers rest from their report to the next graph.

## Known limits

- The version in which a crash enters the window is slow, because 95 MB reach each judge and root twice.
  The next three heard no searcher.
- A view's first result has no searchers, and neither have versions that come in a burst.
- A buried group is shown one version after it is found, or two if it is found after the report.
- The judge's work is counted, not timed. On a busy machine it keeps its quality and takes longer.
