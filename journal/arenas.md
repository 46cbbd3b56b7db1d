# Choosing the groups before the graph

## The problem, and how we knew

In release 0.3.0 every result waited for all pairs. At 40,000 instruments on five machines of eight cores, the
stages ended at 8, 56, 71 and 74 ms: two thirds of the time to a chosen result was the graph, and 7 of the 40 cores
were in use on average. Ten groups of 400 depend on about 4 million of the 800 million pairs.

A prototype counted how much of the whole graph's groups lay inside *arenas* drawn from the version before, of
twice a group's size plus 64, around 14 groups, with two more of the step's largest moves. These are prototype figures:

| Market | First group wholly inside | Ten groups inside, mean / least | Pairs needed | All pairs |
|---|--:|--:|--:|--:|
| `stress`, fat tails | 136 of 136 | 99.98% / 98.6% | 4.6 M | 800 M |
| 40,000 with sudden groups | 60 of 60 | 100% / 99.8% | 2.5 M | 800 M |
| 4,000 with sudden groups | 95 of 95 | 100% / 100% | 0.6 M | 8 M |
| The same without the largest moves | 94 of 95 | 88.5% at the sudden group | | |
| The US week | 623 of 624 | 99.3% / 94.6% | 0.3 M | 3.8 M |
| `market`, robust and market-neutral | 96 of 96 | 99.95% / 99.4% | 1.5 M | 72 M |
| `market`, emerging | 106 of 196 | 79% / 23% | 0.8 M | 72 M |

It estimated 7 ms of one core for 4.6 M pairs from scratch, so we set out to keep nothing for a pair.

## The shape

We wanted correctness not to depend on the arena at all. So there are three steps, and only the last is trusted:
any subgraph of the true graph is searched; then each group is compared with the whole market and grown until
nothing fits. A poor arena costs size and never truth. The test that matters feeds the chooser random hints.

The search code did not change. The arena is an ordinary `Graph` and the judge's team runs on it.

**Exact pairs from 16 bits.** Each series is centred, freed of the market, scaled to a length of 32,000 and rounded.
We measure the length of what rounding changed (about 5.6 at a window of 300, against a worst case of 8.7), and
Cauchy-Schwarz makes that a band of 0.0007 around the threshold. Pairs in the band go to the exact arithmetic
that the correlators use. Series that are nearly all trend or market lose their residual in floats, and are never rounded.

## What we tried, in order

Processor milliseconds for one version of `stress`, on a loaded machine whose cores were about half as fast as idle ones.

| | Slots searched | Processor time |
|---|--:|--:|
| One arena: all pairs among all leads and their surroundings | 10,500 | 334 to 373 |
| Only the pairs within a ring, in tiles of 64, with slots sorted by their rings | 9,400 | 132 to 141 |
| Lower ranks get a third of the surroundings, rings are drawn before the close, and the search is halved | about 7,000 | about 60, on a running judge |

- **We guessed the union would be 6,000 slots, and a pair would cost 1.2 ns.** It was 10,500 and 3.3 ns with AVX-512 VNNI,
  and 6.7 ns on another machine. Natural groups lie in different sectors, so their surroundings hardly overlap.
- **The first working version was slower than 0.3.0 at 4,000 instruments:** 19 ms on four cores, against about 10 for graph
  and choice. Arenas pay there only because they save a crossing and leave the cores free.
- **Rings by mean correlation lost the first group.** On our first seeds the largest group was a planted one, and every
  variant matched in 190 of 190 windows, so we nearly shipped it. On two seeds where the largest was natural, it was short
  of the whole graph's search in 36% and 55% of windows, and ten times the search did not help. Those who can join are those
  who miss few members, which the mean does not show.

| The first ring, on `market` | A group of about 290: windows short | One of about 1,500 |
|---|--:|--:|
| As many as the group, by mean correlation | 36 of 120 | 64 of 120 |
| Twice as many | 0 of 80 | 14 of 80 |
| As many, by fewest misses among the loosest members | 11 of 120 | 29 of 120 |
| **Twice as many, by fewest misses** | **1 of 120** | **22 of 120**, by one member in 18 |

  The one miss was a large market step that lifted a natural group by 23 at once. We did not get the large natural group to 99%,
  and on a small cluster its wide ring was no quicker than the correlators. So a view whose first group has 800 to 6,000
  members now takes all pairs, or waits for its graph.

## Where the time goes on a virtual machine

Medians on a running judge at `stress`, with eight cores. The step arrives 12 ms after the close.

| Stage | Threads sleep between stages | They spin |
|---|--:|--:|
| The tape | 1.2 | 1.2 |
| Rounding all series | 3.9 | 2.8 |
| The arena's pairs | 8.9 | 4.2 |
| The search | 9.1 | 8.7 |
| Showing that nothing can join | 2.9 | 3.0 |
| Figures and names | 4.0 | 4.5 |
| **Chosen, after the close** | **49** | **38** |

The crew got under two cores' worth while its threads slept between some 30 short stages, and four while they spun.
Any stage stalls for 10 to 40 ms now and then, with nothing else running in the guest. Two more remedies made it worse
(`experiments/awake_threads`): keeping each thread to its own core doubled the first stage, to 8 ms, presumably since a
halted virtual core is slow to wake; and waking the threads at the close gave a median of 51. Each is one run of 35 windows on shared hosts.

## Views that arenas do not suit

| View, 12,000 instruments unless stated | Arena | Whole graph, no farm | Way chosen |
|---|--:|--:|---|
| A window of 60 | first group 6 of 10 | 10 of 10 | Waits for its graph |
| Emerging | 79% inside (prototype) | | Waits for its graph, since all pairs took 47 ms on four cores |
| `hard`, 4,000 | 3 of 10 | 4 of 10 | All pairs |
| The US week, 2,760 | 80 of 80; 99.67% | 80 of 80; 99.68% | All pairs, being cheap |

We thought of letting the judge measure its own shortfall against its later search of the whole graph, and switch. A rule
on the window's length and the last groups' sizes was simpler, and cannot oscillate on noise.

A short list of groups promises that no clique is left, which only the whole graph can show. We kept the promise: such a
view takes all pairs or waits.

## Sharing views among judges

Every judge used to do every view at once, so a second judge bought no speed. Each now starts at a different view, takes
one at a time, and skips one whose result is committed. With two at a time, the second mostly repeated another judge's work. That needs no message, and a lost judge only doubles the time.

## What we left

- The step is sent to judges only once it is committed. Sending it before would save part of those 12 ms.
- The arena's pairs could be computed before the close for the 299 known steps, since the last step changes every
  correlation by a term of rank one. That would save about 3 ms, for two bytes a pair.
- `replay` needs every digest, so it needs every graph, and still chooses from that. It shares the search, the drafting and the quicker repair.
