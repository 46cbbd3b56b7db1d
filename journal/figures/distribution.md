# Distributing the graph

Each version's graph goes from the correlators to the judges and down a tree of relays to the
searchers, as the edges that flipped. Cliques come back up the same tree.

## The timetable

A round starts when a root relay has a graph. Its reports help with the next version, so no result waits
for them. The root guesses the interval to that version from the last two, and every time below counts
from the round's start.

| | Share of the interval | With a step of 1 s |
|---|---|---|
| Searchers report, unless they have finished sooner | Half | 500 ms |
| A root stops waiting for its children | [`report_wait_ms`](../../docs/configuration.md#tuning) later | 680 ms |

## Traffic and overhead

    python3 bench/farm/traffic.py CLUSTER_FILE --seconds 30

prints, for each role of a running cluster, the messages and bytes in and out for one version,
processor time, memory and the mean time of each stage.

At the desk tier, for one version, with release 0.3.0:

| | 500 searchers on 64 VMs | 978 on 999 one-core VMs |
|---|--:|--:|
| A searcher sends (the target is 4 messages and 8 KB) | 1 message, 1.4 KB | 1 message, 1.4 KB |
| Its processor time on anything but search and applying, median / most (target 2%) | 1.6 / 2.0% | 2.0 / 2.5% |
| The leading gateway sends | 8.4 MB | 8.6 MB |
| The busiest correlator sends | 131 KB | 142 KB |
| The busiest relay sends | 774 KB | 844 KB |
| A judge receives | 216 KB | 214 KB |

At 12,000 and 40,000 instruments a searcher's message was 2.5 and 3.4 KB, and its overhead 1.1 to 1.9%.
On one overloaded machine the overhead reached 3.1%.

No node's traffic grows with the farm beyond the bounds of the tree. With the default `fan_out`, a
correlator sends to the judges and at most 8 roots, a judge hears those roots, and a relay is assigned
at most 16 children. For 1,000 one-core machines `plan` gives 979 searchers and 68 relays on two levels.

## Applying an update

    build/farm_apply --profile market --shock --seed 5

Processor time on one core of a 32-core AMD EPYC (Zen 5) VM that other jobs kept at a load of 50 to
75. Each is the median of 19 versions, or the one version of a crash.

| Instruments | Update | Searcher or relay | Update in a crash | Searcher or relay |
|---|---|---|---|---|
| 4,000 | 46 KB | 0.5 ms | 955 KB | 1.8 ms |
| 12,000 | 352 KB | 2.9 ms | 8.6 MB | 8.3 ms |
| 40,000 | 1.8 MB | 19 ms | 95 MB | 118 ms |

A judge also hashes the flips, and shares the stripes among its threads. No groups wait for that.

Every relay, searcher node and judge holds each view's whole graph: 2, 19 and 204 MB at those sizes. It is
put on huge pages, so leave the kernel's `transparent_hugepage` setting at `madvise` or `always`.

In a crash each judge and root receives its 95 MB twice, which delays [whole results](end-to-end.md).

The journal compares sending flips with [sending returns](../flips-or-returns.md), and the whole
graph with [a region for each searcher](../upper-tiers.md).
