**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# Searching before the close

## The problem, and how we knew

Release 0.4.0's judge drew its rings ahead, but multiplied, searched and proved maximality after the close: 8.7 ms at `desk` and 30 at
`stress`, on eight cores. The whole path's floor is 9 to 10. Views with a first group of 800 or more, a window under 100 steps or a short
list waited for the correlators' graph, which took 70 ms or more.

299 of a window's 300 steps are known a second early. With `r` a pair's correlation over those, the last step gives each slot one angle,
and the correlation is `r cos cos' + sin sin'`. In a market-neutral view the sine comes from the recursive residual.

## What the prototype had said

These are prototype figures, on one thread with AVX-512, against 0.4.0 on eight.

| Market | After the close, ms | First group: prototype / 0.4.0 | Ten groups, % |
|---|--:|---|---|
| `desk` | 2.1-2.3 | 360 / 359 of 360 | 99.5 / 99.7 |
| `stress` | 1.4-1.5 | 500 / 500 of 500 | 99.7 / 99.4 |
| `market`, first groups of 740 and 1,100 | 3.1-3.5 | 163 / 168 of 170 | 99.7 / 99.8 |
| A window of 60 | 1.6 | 96 / 100 of 100 | 99.0 / 99.4 |
| 30,000 instruments, groups of 1,100-1,900 | 6-7, or 12-20 | 42, or 64 / 25 of 70 | 99.9 / 98.1 |

Repair alone matched 31 of 300 first groups, and a search of 0.9 ms 247. NuMVC was only a fifth quicker than our own search. Preparing
cost 0.1 to 0.4 of a core. It left out robust views, new holders of slots and sudden groups, and it had a second judge search the known steps.

## The roofline

A stored pair is 2 bytes, and one core reads 37 GB/s, so a pair costs 0.05 ns to use. Multiplying it costs 1.4. At `desk` the close needs
about 0.5 M pairs, and at `stress` 1.5 M, with 20,000 rows of 32 bytes beside them: 0.03 and 0.1 ms. So the floor is the search, and
the rest is cache misses on small structures.

## The design

**One algorithm on both sides of the close.** `RingRanking` fills the ranks greedily from leads, and draws a lead's ring when it is first
needed. Before the close all sines are 0. After it the rings are there. If they are not (a start, a jump, new settings, a preparation that
was stopped, a sudden group), the same code draws them then. We first meant to keep the old arena as the unprepared way. That was not needed:
unprepared, `desk` takes 10 ms of one thread.

**Cosine and sine, not `t` and `sqrt(1 + t t)`.** The prototype's form overflows for a slot that had never moved, and its error grows with
the step. In ours a stored error only shrinks. A slot that can have no edge has both 0. A faint one has both NaN, so that every comparison
is in doubt and goes to the integers, with no branch in the kernel.

**Series in 16 bits.** They multiply twice as fast as floats and take half the memory. The band of doubt is then 3.5e-4, not 4e-5, and settling
its pairs is about a seventh of the time at `desk`. Guessing those pairs, and checking only the final clique, would save most of that. We did not build it.

**Replaced slots.** About one slot in 200 of a robust view gets a new cap at each step. Those, and new holders, have their series rebuilt at
the close and their rows in each ring multiplied again. They are always tried as joiners.

**Maximality without witnesses.** The prototype kept two witnesses for each slot and group. Reading them took 0.64 ms at `stress`, and 3,000
slots got past, since the loosest members are both the best witnesses and the first to leave. By Cauchy-Schwarz, a slot's correlation with a pivot is at most the
length of `(r cos, sin)` of the *pivot*, whatever the slot does. So a slot that is far from most of 16 pivots needs no work at all, so long
as enough of those stay and are calm. The others are the fringe. One reach, for moves of 5 standard deviations, made reading the fringe a tenth of the time.
With three reaches a usual step reads about 2,000 rows for each natural group at `stress`, and none for a planted one.

## The search: what was tried

The first version spent most of its time searching. We dumped the contested graphs of first groups and raced searches on them, two seeds each.
A cell is the time and the share of runs that reached the best size that any found.

| | `desk`: 124 graphs, 540 vertices | Window of 60: 93, 420 | `market`: 57, 870 |
|---|---|---|---|
| Our phased search | 0.23 ms, 97%; 0.42, 99.6% | 0.38, 96%; 0.72, 99.5% | 1.1, 89%; 4.3, 97% |
| Tabu at a fixed size, counts in bytes, best of 8 settings | 0.22, 94% | 0.40, 95% | 1.9, 79% |
| Annealing by forced swaps | 0.25, 93% | 0.57, 91% | 2.7, 70% |
| Domination, then our search | 0.60, 99.6% | 0.53, 97% | 1.5, 98% |
| **Domination and folding, then our search** | 0.31, 99.6% | 0.49, 99% | **0.42, 98%; 1.8, 100%** |
| Vertices left by domination; with folding | 384; 122 | 367; 318 | 444; 183 |

We had expected a vectorised tabu search to win, and it lost everywhere. What we had missed was in the dump's first line: a large natural group's
contested vertices miss only 7 edges each. Such a graph is a sparse vertex cover, where exact reductions do most of the work. The product
uses the funnel rule, of which folding is the smallest case. At `desk` the search fell to about 1% of the time, and the large natural groups that the prototype
missed are now the easy ones. Short windows gain little, since their graphs are denser.

## Other steps, at one thread after the close

| Change | Effect |
|---|---|
| First version | `desk` 2.2 ms, `market` 7.0, `stress` 11 |
| Reductions, three reaches, angles in a vector loop | `desk` 2.1, `market` 4.1. The time had moved into overheads. |
| A complete graph whose missing edges are flipped in and out, in place of mirroring 512 rows for each ring; a table of places; the nearest fringe's products with 64 members; later ranks contest only outsiders that miss 3 | `desk` 1.4, with the same total size |
| Contenders for the first rank get a sixth of their search, and the rest only if they come near; growth is read from the members' sines | `stress` with four groups near 400: 8 to 5 |
| A sudden lead needs 96 of the 128 largest moves, not 48 | A sector's rise had drawn three rings for nothing: 13 to 4 |
| Seeds get wide rings | A cold start at `stress` had drawn 100 rings, each a fifth larger than the last: 1.1 s to 0.65 |
| Not flushing the caches before the close | None, but other programs shared that cache, so the test is weak |
| Rings of 600 more slots, or twice as many contested, in a window of 60 | No more matches, and up to twice the time. Its misses are other basins, which the whole graph's judge misses as often. |

## Members that come and go

The better search made the list restless: 211 newcomers a version at `market`, against 160 from 0.4.0's arena. We blamed changes within later groups, and
made each gain pay for its newcomers, at 8 for one. That helped at `desk` (114 to 104, with the narrower contest) and did nothing at `market`, even at 1 for one. Printing
the newcomers by rank showed why: two groups of about 180 took turns at the tenth rank. The old search had been too weak to keep the spare one
in shape. Now a group that was not shown needs a lead of one in 32, except for the first rank and for groups that a step has just made. That gave 133.

## Short lists

A market-neutral `desk` has three groups. A short list promises that no clique is left, which no ring can show, so it took all pairs: 13 ms. The
bound above applies to either end of a pair, so a pair that was not near can be linked only if *both* its slots moved over 2.5 standard deviations.
`NearPairs` multiplies all pairs before the close and keeps the near ones: 1.1 to 1.8 ms after it, for 17 before. Beyond 20,000 instruments that
does not fit in a second, and such a view scans after the close. We thought of keeping only the slots with any near partner, but that fails for chance edges.

## A mistake

The first run hung. A template in a Highway namespace had the name of the dispatching function outside it, and argument-dependent lookup chose the latter, as a tail call.
We read the ranking loop twice for a cycle before believing the stack. Also, `hwy::DisableTargets` changed no timing in this benchmark, so it sets the supported targets instead.

## Where it stands

`arena_choice`, one thread, on a busy machine, with no farm. The reference is the best of all answers and of a search of the whole graph that is 100 times
as long and starts from them. Samples are 5 or 6 versions apart. "Whole graph" is a judge that waits for it, as 0.4.0's did at `market` and in a window of 60.

| Market | After, p50 / p99 | Before, p50 | First group: ours / whole graph | Ten groups, % | Newcomers a version |
|---|--:|--:|---|---|---|
| `desk --tails 5` | 2.0 / 4.1 | 27 | 100 / 100 of 100 | 99.8 / 99.7 | 51 / 63 |
| `stress --tails 5` | 1.8 / 4.2 | 74 | 24 / 24 of 24 | 99.7 / 97.8 | 69 / 43 |
| `market --tails 4` | 3.5 / 5.7 | 83 | 39 / 39 of 40 | 99.9 / 99.4 | 119 / 94 |
| A window of 60 | 3.7 / 6.6 | 32 | 117 / 120 of 120 | 99.0 / 99.0 | 194 / 210 |

The aim of 1 ms is missed. A later natural group costs 0.1 to 0.25 ms, spread over a dozen small passes, and each contender for the first rank 0.7 to 3.
A window of 60 misses 99%: over three runs with references of 3 to 100 times, 612 of 620 matched. In the misses that we read, the larger group lay elsewhere, or the step had moved it far. The
next thing to try is to search a later natural group as if it were first, before the close, and keep what it becomes as a rival.
