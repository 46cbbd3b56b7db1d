# The graph at 12,000 and 40,000 instruments

## The problem

At 40,000 instruments a graph is a 200 MB matrix. In the first run on 64 VMs, 0 to 2 of 128 searchers
were heard, and we estimated that a crash would take 4.5 s to apply on every node that holds the
graph. Either searchers had to hold less, or holding it all had to get cheaper. We built both.

All figures are processor time on a 32-core AMD EPYC (Zen 5) VM at a load of 50 to 120, unless they
say otherwise.

## Making the whole graph cheap

`build/farm_apply --profile P --shock --seed 5`, with 4 stripes, and 32 at stress. The old and new
code gave the same hash at every version. Milliseconds before and after:

| | Update | A searcher or relay applies it | A judge applies and hashes it | A root or judge checks it |
|---|---|---|---|---|
| desk | 46 KB | 0.9 → 0.5 | 1.3 → 0.7 | 0.3 → 0.2 |
| desk, crash | 955 KB | 14 → 1.8 | 24 → 4.1 | 4.5 → 0.4 |
| market | 352 KB | 6.2 → 2.9 | 8.8 → 4.0 | 1.8 → 0.7 |
| market, crash | 8.6 MB | 213 → 8.3 | 341 → 20 | 55 → 2.7 |
| stress | 1.8 MB | 45 → 19 | 69 → 27 | 11 → 4.4 |
| stress, crash | 95 MB | 5,882 → 118 | 6,597 → 335 | 618 → 34 |
| stress, the seconds after | 6.7 MB | 128 → 77 | 186 → 105 | 34 → 15 |

- **Ordinary updates.** A row has a few dozen flips at most, too few to prefetch within. Flips are now
  decoded in batches across rows and fetched 32 ahead, from a matrix on huge pages. The profile then
  showed decoding to cost as much as flipping: gaps take one byte or two in no pattern, and the branch
  was a coin toss. It is gone.
- **Dense updates** were expanded to pairs, and each pair set its mirror bit in another row. Now
  bitmaps are combined into the lower triangle a word at a time, and the upper one is rebuilt by
  transposing tiles of 512 by 512. The judge hashes eight pairs at a time, to the same digest.

A crash at 12,000 instruments, live on the one busy machine, reached the screen in 831 ms, and no
version was late. At 40,000 we have no fair live figure: the one run shared the machine at a load of
120 and was seconds late before the crash came. It went on publishing, with a first group of 22,000.

**Memory.** Judges and roots held 1.1 GB at stress on the VMs, where searchers held 248 MB. At market,
63 to 70 MB of a judge's 135 to 144 MB was free heap; we believe that the dense graphs of a window that
is still filling leave it behind. They now give it back once a minute, which took a judge to 79 MB.
We did not measure that at stress.

## Regions

In `experiments/regions` a searcher is sent only the subgraph on a bounded set of vertices, which its
relay cuts out afresh for each version. Three searchers in four get one rank: its group, the vertices
that nearly fit that, and a member's neighbours. The fourth gets the neighbourhoods of the vertices
whose degree rose most. Each farm has 16 searchers with equal work before the deadline, on the same
graphs.

| | Whole graph | 2,048 vertices | 4,096 vertices | Judge alone |
|---|---|---|---|---|
| stress, seed 5, 25 versions: total size of ten groups | 3,108.5 | 3,109.3 | 3,109.4 | |
| stress, seed 6, 30 versions | 2,970.6 | 2,971.5 | 2,971.7 | 2,940.5 |
| market, seed 5, 60 versions | 2,378.8 | 2,379.5 | 2,378.8 | |
| market, seed 6, 60 versions | 1,781.6 | 1,781.9 | 1,781.9 | 1,780.9 |
| market, seed 5: first group as large as any of the three's | 90% | 72% | 98% | |
| stress: bytes for a searcher | about 1.8 MB, the same for all | 180-190 KB | 460-540 KB | |
| stress: the relay's time for each searcher | only sending | 2.3 ms | 4.0-4.2 ms | |
| stress: a searcher's matrix | 200 MB | 0.5 MB | 2 MB | |

In the other three runs all designs tied on the first group at every version. Planted groups
were shown at once by all, but for one that both kinds of region showed a version late.

Buried groups, on `hard` with its 4,000 instruments. Of the versions at which one ranked, it was shown in:

| | Whole graph | 512 vertices | 2,048 vertices |
|---|---|---|---|
| seed 5, groups of 28 | 26 of 158 | 0 | 26 |
| seed 6, groups of 34 | 186 of 327 | 0 | 268 |

**We expected regions to lose quality, and they do not,** so long as a region holds a vertex's whole
neighbourhood. One that is too small finds no buried group at all, and nothing tells it so.

## The choice: the whole graph

It is not the better search. It is the simpler system, and regions would save little that we are
short of.

- **The machine still needs the graph.** `plan` puts a relay on each machine of searchers, and the
  relay needs the whole graph to cut from. So the bytes on the network stay the same.
- **Cutting is serial, and on the way.** A relay now forwards first, and all apply side by side. With
  regions it must apply (19 ms), repair the groups, and cut for each child in turn: 37 to 67 ms for 16
  children, against the 19 ms of applying that each of them would save.
- **The right size depends on the market.** 2,048 was too small for the first group in one run, and a
  crash makes groups of 7,000 and 22,000. A cold start has no groups to cut around. Each needs the
  whole-graph searcher as well.
- **The tier is met without them.** On the VMs all 128 searchers are heard at stress, each holding
  248 MB and spending 10 ms of processor time a version on applying.

Regions are the next step if memory runs short, as it would with eight views at 40,000 instruments:
1.6 GB for each searcher.

In short, regions gave the same quality in a hundredth of the memory, but the relay took 4 ms to cut each
one: `build/groups_regions --profile stress --design standard region-4096 --searchers 16 --work 20`.
