# Whether searchers specialise

## The problem

Every searcher works on all ten ranks, so a farm repeats much of its work. Dividing it up should go
further, but then a searcher has to know its place in the farm, and a lost one leaves a hole.

## What we built

`experiments/specialising` has two kinds of specialist. Both start from the published groups, repaired.

- **By rank.** Searcher i spends its whole budget on rank i, among what the ranks above leave.
- **By region.** A searcher owns a share of the vertices, and searches the neighbourhoods of a few.

```sh
build/groups_specialising --profile market --seed 102 --design standard rank region \
  --searchers 10 --work 3 8 --versions 100 --check-every 5 --reference-work 30
```

Ten searchers, which suits ten ranks best; 100 versions, seed 102, on a shared 32-core AMD EPYC (Zen 5)
VM at a load of 70 to 115. [The performance page](figures/farm.md) explains the columns.
These runs came before a large group's focused turn was lengthened.

| Market, work | Searchers take | CPU ms | Best first group | Total share | Ranks matched |
|---|---|---|---|---|---|
| `desk`, 10 | all ranks | 15.0 | 100% | 100.0% | 100% |
| | a rank | 10.7 | 100% | 100.0% | 97.2% |
| | a region | 6.5 | 100% | 100.0% | 98.0% |
| `market`, 8 | all ranks | 16.8 | 97% | 100.0% | 97.0% |
| | a rank | 19.1 | 85% | 99.9% | 91.0% |
| | a region | 10.9 | 84% | 100.0% | 93.0% |
| `market`, 3 | all ranks | 7.6 | 98% | 99.1% | 58.0% |
| | a rank | 8.3 | 79% | 100.0% | 92.5% |
| | a region | 5.1 | 73% | 99.8% | 87.0% |

Specialists use less time where they prove their part early. On `hard` with nothing buried, the ten
groups came to 222.6 (all ranks), 223.9 (a rank) and 223.0 (a region).

Regions looked made for buried groups, since a neighbourhood's rows are half as wide. A throwaway probe
searched the common neighbours of some members of a buried group, and divided the time by the chance of
picking such members at random. These are the best budgets tried, in seconds to find one given group:

| Members fixed | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Seconds | 49 | 123 | 228 | 974 |
| Successes behind the figure | 2 | 14 | 282 | 1,322 |

The first figure was luck: longer runs put it nearer 150. So one fixed member is about level with none,
and more are worse.

## The choice

**All ranks.** At a real budget it is best on the first group and on exact ranks. We put that down to
two things: a rank's specialist searches the remainder of last second's groups, which is wrong as soon
as a higher rank improves, and the first group gets one searcher in ten. It also needs no assignment, so
any number of searchers may come and go.

Specialists do win the lower ranks when time is short, and that showed us a fault: generalists short of
time all did the same first few turns. They now start their full turns at a random rank, and mix them
with the focused ones at random. On the tuning seed that took `market` at work 3 from 98.3% to 99.6% of
the total. Longer turns for the first group have since taken some of that back, on purpose.
