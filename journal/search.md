# The clique search

Figures are from a 32-core AMD EPYC (Zen 5) VM that other jobs were using, in CPU time. The same
binary varied by 30% or more from minute to minute. The tuning runs below had about a second for
each graph and began at seed 1, so on slow graphs they rest on a handful of successes, and a factor
of two means little. The "ordinary" and "flat" markets are 4,000-vertex factor models made for tuning,
with market loadings of 0.25-0.75 and 0.55-0.65. Final figures, on other seeds and markets, are in
`figures/search.md`.

## The problem

One search has two jobs. Live, it gets a fraction of a millisecond for each of ten ranks of a market
graph, with cliques of 50 to 550. Offline, it should beat the best free solvers on the standard
graphs, which take microseconds to minutes. A throwaway prototype (on a Xeon) had shown that PLS with
its counters as bit planes takes 0.017, 0.21, 0.23 and 0.11 s on C500.9, C1000.9, brock800_2 and
brock800_4, against 0.027, 0.54, 0.91 and 0.53 s for MECQ's PLS, and that NuMVC and SBTS beat PLS on
frb, MANN and keller6.

## A move

Each vertex's count of missing members is held as bit planes, and a member counts itself. So the
kernel reads the graph's own rows, with no complement to build, and a search starts in microseconds.

- **Wrong guess:** 30 ns a move. The first version took 70-85 ns on rows of 512 bits and 120-130 ns on
  1,024. A move is one chain of dependent steps (pick, row, evicted member, row, count, pick), so latency
  limits it, and AVX-512 is only a little ahead of AVX2.
- Picking the lowest penalty or highest degree first asked the whole row at each of six planes whether
  anyone was left. Now each lane settles its own lowest and the lanes confer once. This went in
  together with other changes, so it has no figure of its own.
- A random pick takes a random non-empty word, then a random bit. It is not uniform, and is the same
  on every instruction set.
- The number of planes, best of 36 interleaved runs, in ns a selection:

| | C500.9, AVX2 | C1000.9, AVX2 | C1000.9, AVX-512 |
|---|--:|--:|--:|
| as many as the clique needs | 67 | 112 | 82 |
| seven unrolled, then a loop for any more | 69 | 108 | 82 |
| exactly seven (chosen, with a general kernel from 127 members up) | 50 | 93 | 60 |

Not tried: two walks interleaved to hide the latency, and Highway's target with a vector popcount.

## Phases

Plain PLS took 231 ms on C1000.9 and 124 ms on frb40-19-1, solved frb45-21-1 once in 3 s and keller6
never. So each candidate phase was run alone. Median ms; a dash is no success in about a second.

| pick, kick | C1000.9 | frb40 | keller6 | brock400_2 | MANN_a27 | gen400 | flat market |
|---|--:|--:|--:|--:|--:|--:|--:|
| random, force (PLS) | 20 | 22 | 878 | 414 | 1.3 | 1.4 | 5.9 |
| penalty, restart (PLS) | - | - | - | 6.3 | 24 | 1.2 | 2.5 |
| degree, force (PLS) | 21 | 199 | - | - | 19 | - | 31 |
| penalty, force | 370 | - | - | 24 | 0.28 | 0.47 | 6.8 |
| random, restart | - | - | - | 13 | 74 | 3.0 | 2.0 |
| degree, restart | - | - | - | - | - | - | 131 |
| tabu 10, nudge | 16 | 7.7 | 145 | 235 | 3.9 | 0.47 | - |
| tabu 10, a random vertex forced every 100 | 27 | 23 | - | 354 | 22 | 0.47 | 7.6 |

A nudge forces in a vertex that misses two members. The tabu list is two bit rows that age at random
intervals, so it needs no time stamps. Its tenure matters, and no one value suits all:

| tenure | 6 | 10 | 16 | 30 | 60 |
|---|--:|--:|--:|--:|--:|
| C1000.9 | 8.3 | 15 | 57 | 536 | - |
| frb45-21-1 | 121 | 161 | 356 | 2,660 | - |
| keller6 | - | 341 | 32 | 261 | 1,420 |

**Chosen:** a fixed cycle of PLS's three phases, penalty with force, and tabu at 8 and at 16. Every graph
pays a few times over its best phase, and none pays a hundred times. Shares that adapt were not built:
on brock the phase that reaches the largest cliques early is not the one that finds the hidden one.

Phases are measured in selections and not, as in the paper, in kicks, because one plateau of a
550-member clique can outlast a live budget. Updating penalties only in the penalty phase looked like a
free saving, and took brock400_2 from 7.8 to 35 ms; they are updated in every phase but tabu.

### What failed

- **Preferring low degrees** for brock's hidden cliques: no success on three brock graphs in 3 s.
- **Greedy on the degree among the candidates**, after two to four random picks. A rough estimate
  said 40 ms for brock800_2. It had no success in 2 s, and took 45-190 ms on brock400_2 against 8 for
  the penalty phase. Presumably those graphs hide the clique from this count too.
- **MANN_a45.** Some twenty combinations of pick, kick and tenure up to 1,000 reached 342 to 344 of 345.
  SBTS solves it, by preferring swaps whose evicted member blocks the most candidates. That, and edge
  weights, need per-vertex or per-edge counts that bit planes do not give cheaply. Neither was built,
  since no market graph looked like MANN.

## Narrower rows

A vertex with fewer live neighbours than the best size cannot be in a larger clique. On a 4,000-vertex
market that leaves 700 to 1,500 vertices, which are packed into a matrix a quarter to a third as wide.
After that, one neighbourhood at a time is searched exactly, within a limit. That removes more, proves
easy graphs, and is apparently what solves san1000: every phase took the same 40-60 ms there, and
tripling the exact search's share gave 21 ms.

**Wrong guess:** that the reduction should come first, since it makes every move cheaper. With 200,000
work a rank it used the whole budget, and carrying on was *worse* than starting afresh (81% against 86%
of the ten groups' size): the repaired cliques shrank each version and nothing grew them again. A poor
best size also removes few vertices. Total size at that budget, by how much walking follows each unit of
reduction:

| walking : reduction | 0 | 1/4 | 1 | 3 (chosen) |
|---|--:|--:|--:|--:|
| ordinary market | 93.7% | 96.8% | 97.4% | 99.0% |
| flat market | 73.4% | 86.3% | 90.9% | 95.7% |

Sorting vertices by degree with `std::sort` was 11% of the live profile, hence the counting sort.

## A new version

The walk's current clique is wherever the last restart left it, so going on from it does little. What
helps is a short tabu phase from the repaired *best* clique. On the flat market, with 600,000 work, rank
1 matched the reference in 5% of versions without it, 36% with 20,000 work of it and 91% with 60,000.
Tabu at 16 was the best rule for it (91%, against 86% at 30, 23% picking by degree, 14% without tabu and
0% at 8). The walk then returns to its repaired current clique. Leaving that return out made no clear
difference (73% against 91% there, and equal elsewhere).

Even so, on the desk market carrying on is worth well under a factor of two in work: a cold search is
too quick to leave much to save.

## Dives

A cold replay of a 40,000-instrument market missed planted groups of about 400. A restart that lands
in such a group finds it, but each costs hundreds of moves on 5 KB rows. A dive keeps only the common
neighbours and stops when too few are left to beat the best. Total size of ten groups, cold:

| instruments, work a rank | 4,000, 0.2 M | 12,000, 0.6 M | 40,000, 2 M | 40,000, 30 M |
|---|--:|--:|--:|--:|
| no dives | 87.4% | 67.2% | 49.0% | 98.6% |
| half as much diving as walking (chosen) | 98.3% | 97.7% | 90.2% | 99.8% |
| as much as walking | 98.6% | 97.2% | 87.5% | 99.8% |
| half, best of 8 candidates for the first picks | 95.4% | 96.0% | 88.8% | 99.8% |

Giving up after 3, 6 or 16 refused candidates made no difference. Dives cost the quickest standard
graphs up to a half more time (C250.9: 0.029 to 0.043 ms), and stop after one for each vertex.

## Left open

- The exact searches go in the same order for every seed, so a farm repeats them.
- A core of more than 8,192 vertices is never packed, and at 40,000 a unit of work takes over 2 ns.
