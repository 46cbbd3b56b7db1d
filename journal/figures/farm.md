# The quality of the groups, and what the farm buys

| Target | Result |
|---|---|
| The largest group matches the reference in 99% of windows | Met on `desk`, `stress` and real minute bars. **Missed narrowly on `market`,** with 79 of 80. |
| The ten groups reach 98% of the reference's total | Met on average, except in an emerging view. Single windows fall short now and then. |
| A new group is on the screen within one version of ranking | Met for planted groups. Buried ones take [seconds on a large farm](#buried-groups). |
| Continuing is three times faster than restarting | Met at 98% of the total (4 times). At 99.7% it is under 2. |

## Early groups against the whole graph

    build/arena_choice --profile market --tails 6 --seed 812 --versions 400 --sample-every 10

runs a judge's two ways side by side, with no farm: groups [chosen early](../../docs/architecture.md#how-groups-are-chosen), and
groups chosen from the whole graph. Every tenth version is also searched 100 times as long on the whole graph, with our own search.
The reference is the best of the three. No seed here was used for tuning. The table is of release 0.4.0, which drew its rings
(an *arena*) after the close.

| Market and view | Way | First matched, early / whole | Total size, early / whole | Least total, early |
|---|---|--:|--:|--:|
| `desk` | Arena | 60 / 60 of 60 | 99.7% / 99.7% | 98.8% |
| `market`, two seeds | Arena | 79 / 80 of 80 | 99.9% / 99.6% | 99.4% |
| `market`, robust and market-neutral | Arena | 20 / 20 of 20 | 99.9% / 99.8% | 99.5% |
| `market`, emerging | All pairs | 15 / 15 of 15 | 96.9% / 97.5% | 90.0% |
| `stress` | Arena | 12 / 12 of 12 | 99.6% / 97.6% | 99.1% |
| `hard`, which needs the farm | All pairs | 14 / 15 of 20 | 98.6% / 98.1% | 96.4% |
| [`us_1min_2022`](README.md#data) | Mostly all pairs | 80 / 80 of 80 | 99.7% / 99.7% | 97.7% |

[Live runs](end-to-end.md#quality-in-the-same-runs) are checked in the same way.

## Measuring the farm

`build/groups_quality` simulates a farm, and a judge that waits for the whole graph, on one core: the real searches and the real choice,
on a generated market, with budgets in the search's own unit of work. A million units take about a
millisecond. Sizes repeat exactly for a commit and seed. No seed below was used for tuning.

Each rank is compared with the largest clique among what the published groups above it leave. That
*reference* comes from an exact solver where one is given and finishes. Otherwise it is the better of the
planted groups and a cold search of that rank alone, which is our own search and so not independent.

| Column | JSON | Meaning |
|---|---|---|
| First matched | `first_matched` | Checked versions whose first group is as large as the reference's |
| Best first group | `first_is_best` | The same, against the best of the farms in that run |
| Total share | `total_share` | The ten sizes over the ten references. One missed clique counts at every rank it beats. |
| Ranks matched | `ranks_matched` | Ranks as large as their reference |
| Likeness | `jaccard_*` | Members shared with the last version's group of the same id, over the members of both |
| | `planted_waits` | For each planted group that came on the screen, the versions at which it ranked and was absent |

`--solver` takes a shell command that reads a DIMACS graph on standard input, prints the largest clique's
size as its last line, and fails if it cannot prove one. We used
[MC-BRB](https://github.com/LijunChang/MC-BRB) behind a small format converter; neither is included.

## The whole graph with a farm

```sh
build/groups_quality --profile market --seed 3631 --searchers 6 --work 50 --judge-work 9 \
  --versions 100 --check-every 1 --reference-work 100
```

`--work` is a searcher's work on one graph, and `--judge-work` is that of each of the judge's four
searches, as the default `search_budget_ms` gives it. The reference is our own search, started cold for
each rank. Its work is 10 times one judge's search on `desk` and `market`, and 44 times on `stress`.

| Market | Seeds | Searchers, work | Judge's work | Reference, a rank | First matched | Total share | Windows under 98% | Ranks matched | Planted groups a version late |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| `desk` | 4 | 6, 30 | 3 | 30 | 800 of 800 | 99.8% | 3 | 87% | 1 of 30 |
| `market` | 8 | 6, 50 | 9 | 100 | 799 of 800 | 99.9% | 2 | 90% | 2 of 32 |
| `stress` | 12 | 8, 100 | 9 | 400 | 239 of 240 | 99.1% | 2 | 39% | 5 of 48 |

A lower rank that does not match is usually a member or two short. Raising
[`search_budget_ms`](../../docs/configuration.md#tuning) gives the judge longer for them, and delays every result by as
much.

### Checking a live run

```sh
python3 bench/end_to_end --ranks 20 --solver 'timeout 20 SOLVER' --keep DIR
python3 bench/end_to_end/ranks.py DIR --cluster FILE --solver 'timeout 20 SOLVER'   # or later
```

Both export each sampled version's graph from the running cluster, and check what a screen received.

## Buried groups

The judge's own search settles the first group of an ordinary market, and a few searchers keep the lower
ranks from drifting. Hundreds pay only where groups are buried.

On `hard`, a clique of 28 forms every 15 s among chance cliques of 22 to 25, and nothing marks its
members. Searchers rest too soon to find one unless the cluster file has `search_duty = 1`, which `plan`
writes when they have machines of their own. They then run at idle priority, so what counts is the idle
cores that they get, not how many of them there are.

On a running cluster with `search_duty = 1`, this prints each group's seconds from forming to a screen:

```sh
python3 bench/end_to_end --cluster FILE --profile hard --seed 21 --seconds 180 --quality 0 --keep DIR
python3 bench/end_to_end/planted.py DIR
```

With release 0.3.0 on 64 [virtual machines](end-to-end.md#method) of four cores, as `plan --searchers 500` lays them out,
nine groups formed in 135 s. Six were shown after 1.0 s and two after 2.0 s. The first formed just as the
feed's history ended, and took 5.03 s. In 120 versions the fewest searchers heard were 499.

A group that is found in one graph is shown with the next, so the wait cannot fall below one second. With
fewer cores it grows in proportion: one group takes about 100 s of one core.

## Continuing against restarting

This compares ways of searching, with one searcher whose report the judge waits for.

```sh
build/groups_continuation --profile desk --seed 108 --searchers 1 --judge-work 0 \
  --design standard seeded judge-remembers restart untouched --work 0.5 1 2 4 8 16 \
  --versions 100 --check-every 4 --reference-work 15 |
  python3 bench/groups/plot.py journal/figures/continuation.svg    # needs python3-matplotlib
```

![Quality and steadiness against CPU time, for five designs](continuation.svg)

`standard` continues, and `restart` has no memory anywhere.
[The journal](../continuation.md) defines the rest. These are one searcher's CPU milliseconds
to reach a total share, interpolated between budgets that double. `market` used seed 108, work 4 to 128
and 40 versions.

| Total share | `desk`: continue | restart | times | `market`: continue | restart | times |
|---|---|---|---|---|---|---|
| 98% | 2.4 | 10 | 4 | 14 | 56 | 4 |
| 99% | 4.0 | 11 | 2.7 | 22 | 79 | 3.5 |
| 99.7% | 6.5 | 12 | 1.8 | 58 | 101 | 1.7 |

| `desk`, work 8 | Total share | Likeness, rank 1 | Ranks 2-10 | Planted | New ids a version |
|---|---|---|---|---|---|
| Continuing | 100.0% | 0.91 | 0.83 | 0.998 | 0.05 |
| Only the judge remembers | 99.4% | 0.91 | 0.87 | 0.998 | 0.11 |
| Restarting | 99.8% | 0.83 | 0.71 | 0.993 | 0.19 |
| Searches left untouched | 97.4% | 0.90 | 0.88 | 0.997 | 0.10 |

Better search makes the lower ranks less steady, not more: the true largest cliques there do change.

The comparisons of [what searchers share](../sharing.md) and
[whether they specialise](../specialising.md) are in the journal.

The journal compares [searching ahead with waiting for the farm](../search-ahead.md), and
[a graph for each machine with one for each process](../one-graph-a-machine.md).
