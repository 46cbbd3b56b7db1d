# Choosing the groups

Up to "A second look", figures come from the first `build/groups_quality` (bench/groups), on a 32-core AMD EPYC (Zen 5) VM that other
jobs kept at a load of 20 to 35. Sizes repeat exactly for a commit and seed; times are noisy. Work is
the search's own unit, in millions; 7 took 8 to 17 ms. A run is 60 versions on `desk` and `hard`, and
as stated on the larger markets. The reference is this same search, started cold and run 100 times as
long, so it shows what more time would buy and is not an independent check. On small graphs the unit
tests compare with brute force.

## The problem

A version needs ten disjoint cliques, each the largest among what the earlier ones leave. A prototype
showed two troubles. Ranks depend on each other, so a tied choice for group 1 made group 2 flicker
(Jaccard 0.4 from one version to the next). And taking the best whole list from any one searcher wastes
the others.

## What we do

One class, `RankedSearch`, serves the searcher, the judge and `replay`. Under it `Ranking` keeps a list
that obeys the rules at every moment, so a deadline can fall anywhere.

- **Cliques are merged, not lists.** Relays keep a pool in three layers, each a greedy disjoint list.
  The largest N would all be variants of group 1. Keeping the best few for each position in a report
  was rejected on paper: one lying searcher could fill every position with pieces of the big clique.
- **Ties are settled exactly.** The missing edges in the union of two cliques form a bipartite graph.
  One maximum matching gives the largest clique in the union and, among equals, the one with the most
  previous members. The same step crosses different searchers' variants of a group.
- **A short list is proven** by exhaustive search for a clique of `min_size`. That search is bounded,
  so with a very large `min_size` it can give up, and the result then carries a notice.
- **Names** pass by overlap from the previous result alone, so any judge can follow any other. A result
  also carries up to ten groups that left the ranks in the last 30 steps. In a live desk run of 51
  versions, two sectors near rank 10 dropped out several times and came back under their ids.

## What went wrong on the way

The first version gave each rank a turn of plain PLS, from the top down. It matched the reference on
`desk`, and we took it for done. On `market` (12,000 instruments; seed 3, 4 searchers, work 7, 12
versions) it never found the largest group: each turn went on shrinking the whole graph by degree, and
the lower ranks got no turn at all.

| Step | Largest | Ten together | ms a searcher |
|---|---|---|---|
| Plain turns | 241.4 | 1,548 | 44-60 |
| First search only the vertices that nearly fit the group; turns span slices | 265.5 | 1,769 | 14 |
| After rank 1, go on from a random rank | 265.6 | 1,781 | 17 |
| Cold search with work 200 | 265.5 | about 1,800 | |

"Nearly fit" means missing at most 4 of 32 sampled members. Allowing 2 gave 1,715 and 8 gave 1,764. The
random start matters most when time is short: on `desk` with work 2, four searchers went from 892 to
960. Before it, a continued search at that budget did worse than a restarted one (912 against 929, one
searcher), which we had not expected.

On `stress` (40,000 instruments) a replay then showed none of 8 planted groups of about 380. Extending
a seed by highest degree first walks out of the group into the market's hubs, and we suspect the scout
seldom had a turn; we did not separate the two. Random dives replaced that extension: add random common
neighbours, and stop when too few are left to beat rank 10. Most dives end after a few rows. With them,
every planted group large enough to rank was found in every scored version on `desk`, `market` and
`stress` (seed 1; 60, 30 and 6 versions, after 3 unscored).

The judge first gave every rank a last turn after merging the reports. With 4 searchers that moved the
total from 1,075.2 to 1,076.0 and cost about 6 ms on the critical path, so it went. It did help a
starved farm (one searcher, work 3: 1,059 to 1,070).

## The first complete version (seed 4, not used for tuning)

| `desk` | Largest matches | Total against reference | Total | Jaccard, rank 1 | Jaccard, others |
|---|---|---|---|---|---|
| Judge alone, work 12 | 100% | 100.1% | 1,056.6 | 0.895 | 0.852 |
| 1 searcher, work 7 | 100% | 100.2% | 1,057.8 | 0.896 | 0.876 |
| 8 searchers | 100% | 100.2% | 1,057.3 | 0.897 | 0.853 |
| 32 searchers | | | 1,057.1 | 0.894 | 0.850 |
| 8, not told the published groups | | | 1,059.0 | 0.893 | 0.841 |
| 8, not told, and no preference in ties | | | 1,060.0 | 0.815 | 0.811 |
| 8, restarted at every version | | | 1,060.2 | 0.894 | 0.857 |

A total can exceed the reference's, since a different choice at one rank can leave more for the next.
`market` with 8 searchers (30 versions) matched the largest group every time, and 100.0% of the total.

- On `desk`, more searchers buy nothing: the judge alone is as good.
- Preferring previous members is what steadies the groups. Telling searchers the published groups
  changes little.
- Continuing and restarting looked level, because the judge remembered the previous groups in both.
  [continuation.md](continuation.md) separates them.
- On `hard` the farm did help: 220.0, 222.6 and 224.7 with 1, 8 and 32 searchers. None found the buried
  cliques in 60 versions, which is under a second of search for each searcher.

## A second look, rank by rank

Totals misled us. On `desk`, 16 million units of work gave a smaller total than 4 (1,025.8 against
1,031.5), since a larger group at one rank can leave less for the next. So the check now asks the rule's
own question of each rank: is there a larger clique among what the published groups above it leave? An
exact solver answers where it can. [The performance page](figures/farm.md) has the current
figures. This check found three faults that totals had hidden.

**Lower ranks were stuck on the wrong group.** Each version gave a rank a focused turn first, and with
little time it never got a full one. Now all groups get a short focused turn, sized by their
surroundings, and full turns are mixed in from a random rank. One searcher on `desk` went from 81% to 96%
of ranks matched at work 8 (seed 1; the second figure is against a somewhat shorter reference).

**A large first group was not searched at all.** We had tuned on a market whose largest clique was 470.
On one with 840, packing the surroundings used up the turn: one searcher matched the first group in 1 of
10 versions, and restarting did as well as continuing. The surroundings now lose every vertex that misses
more than 16 members, and the turn may be eight plain turns long instead of three. Mean first group, one
searcher at work 12:

| Most conflicts, longest turn | Seed 103 | Ten together | Seed 102 |
|---|---|---|---|
| any, 10 | 845.56 | 2,674 | 320.90 |
| 8, 8 | 845.50 | 2,692 | 320.48 |
| 12, 4 | 844.58 | 2,689 | 320.72 |
| 16, 8 (chosen) | 845.54 | 2,681 | 320.84 |

It is still the weak spot: on `market` the first group falls short in a few versions in a hundred, and
more time for one searcher does not cure that. We think those optima lie outside the surroundings.

**Buried groups need minutes of one core,** which nobody had given them: the default searcher rests
after a fraction of a second. With `search_duty = 1` they are found. A rank that holds one buried group
overlooks another of the same size, and a low rank has lost some of its members to chance groups. So a
tireless searcher gives turns 200 times as long to the first rank that is hardly larger than the last.
That took 67 searcher-seconds a group against 96 without it, but over only 12 and 10 finds, which proves
little. We kept it for the reasoning.

## The judge's choice

We guessed that merging cliques was the cost. A profile of `market` put 7.6 of 11.6 ms in the two
statistics, which read each member from 300 separate slices, and 1 ms in the merge. The judge now copies
its likely members' returns while it waits for reports. Checking a clique reads only the words that hold
members, and extending one stops reading rows once few vertices fit. Measured back to back at a load of
about 80, the choice went from 7.3 to 2.7 ms on `desk`, 23.8 to 6.4 on `market`, and 35.9 to 11.2 on
`stress`. What is left on `stress` is about equal parts merging, the final check that each group is a
clique, and the statistics.
