# Continuing a search across versions

## The problem

Most of a graph survives from one second to the next, so a search that goes on should beat one that
starts again. A prototype agreed early on (52% against 22% of runs at the best size after 1 ms) and had
them level by 100 ms. Yet our first comparison in the real farm showed no difference at all.

It had two faults. The judge repaired the previous groups in both arms, so "restart" had a memory. And it
compared total sizes, which can fall when a search gets better.

## The arms

`experiments/continuation` runs these on the same graphs. The judge does no search of its own here.

| Design | The searcher | The judge |
|---|---|---|
| `standard` | repairs its cliques and the published ones, and keeps its walks and penalties | remembers |
| `seeded` | is new, and starts from the published groups | remembers |
| `judge-remembers` | is new | remembers |
| `restart` | is new | is new |
| `untouched` | stays on the graph it began with for ten versions; its cliques are cut to fit | is new |

One searcher on `desk`, seed 108, 100 versions, on a shared 32-core AMD EPYC (Zen 5) VM at a load of 55
to 85. Each cell is the ten groups' share of the reference's size, with the ranks that matched exactly.
[The performance page](figures/farm.md) has the command, a plot and `market`.

| Work (CPU ms) | 0.5 (1.3-1.9) | 2 (3.4-4.1) | 4 (6.2-7.5) | 8 (12-13) | 16 (24-27) |
|---|---|---|---|---|---|
| `standard` | 98.3%, 48% | 98.9%, 62% | 99.7%, 88% | 100.0%, 97% | 100.0%, 99% |
| `seeded` | 97.8%, 48% | 99.2%, 71% | 99.8%, 90% | 100.0%, 98% | 100.0%, 100% |
| `judge-remembers` | 97.8%, 47% | 98.6%, 53% | 99.0%, 62% | 99.4%, 75% | 99.5%, 78% |
| `restart` | 52.9%, 11% | 61.7%, 19% | 90.4%, 55% | 99.8%, 91% | 100.0%, 99% |
| `untouched` | 80.3%, 24% | 95.5%, 37% | 97.4%, 41% | 97.4%, 42% | 97.4%, 42% |

## What we learned

- **Continuing wins by more than three times at 98%, and by less than two near the optimum.** Repair gets
  98% almost free. The last two percent is a group that has become better somewhere else in the graph,
  and finding that takes a search much like a cold one.
- **The memory that counts is the groups.** `seeded` throws away the walk, the phase and the penalties,
  and is as good as `standard`. We had expected the trajectory to matter. We keep it, because it costs
  nothing measurable and a tireless search has to go on from somewhere.
- **A judge's memory alone levels off,** and in the end does worse than none. We think the cause is that
  searchers who are not told the judge's upper groups search a different remainder for the lower ones.
- **Steadiness comes only from memory.** With ample time a restart still changes more of the first group
  each second (likeness 0.83 against 0.91), and hands out nearly four times as many new ids. Short of
  time, it renamed planted groups up to 36 times in 100 versions; continuing never did.
- **An untouched search is never right.** It had the best first group only in the one version in ten at
  which it was new.

The restart arm uses a schedule that we tuned for continuing. With the earlier schedule, on seed 1, it
reached 97.2% in 5.6 ms and 99.0% in 10.3 ms, so a schedule made for it might narrow the gap at 98%.
