# Wide markets: the judges' worst versions

Session 3. On 15 machines a crash at 40,000 instruments took the whole market's groups 378 ms, or 593 without AVX-512, and one calm version took 798.
The goals were a worst of 250 there, and of 750 at 100,000.

Times are ms on eight virtual cores of a Zen 5, which behave like four cores of two threads. Others were compiling nearby, so runs differ by a fifth. **Each figure is one run.**

    build/arena_crash --tails 4 --views plain,neutral,emerging --threads 8 --seed 5 [--instruments 100000] [--avx2]

## It was not the plain view

I expected the crash's sweep. The benchmark had only ever run the first view, and without the drafting. With all three:

| After the close | 40,000, before | Now | 100,000, before | Now |
|---|--:|--:|--:|--:|
| Plain: the entry | 96 | 103 | 362 | 493 |
| Plain: processor time to prepare the step after it | 1,064 | 584 | 4,040 | 1,480 |
| Emerging: the worst of the crash's first versions | **321** | 87 | **1,450** | 433 |
| Emerging: a calm version | 19 to 85 | 31 in the median, 49 at worst in 90 | 170 to 250 | 86 to 97 |
| Emerging: the first version | 315 | 180 | 3,533 | 420 |
| Neutral, when its rings give a short list | Not seen | | 980 to 1,090 | No scan; not timed |

Three judges, with all other nodes on the same 16 virtual cores, chose the emerging view's groups in 603 at worst before, and in 218 and 316 in two runs since.

## An emerging view's search

Its graph has 5 to 80 edges a slot. Whenever a shock left too many for peeling, the judge made a bit matrix of the whole market: 200 MB, or 1.25 GB, in fresh pages on one thread.
That alone took 184 to 278 ms, and 2,652 at 100,000. A sector's shock does that too, so **it is my best guess at the calm 798,** beside the scan of the next section. I did not reproduce that version.
The search was then so thin that a team on the whole graph reached only 91% of the ten groups' size.

| Option | Verdict |
|---|---|
| Peel whatever the number of edges | Tried. In a crash 25,000 of 40,000 slots stay, since chance edges in 20 places have many triangles. |
| Keep the matrix, and set only its edges | Not built. About 60 ms at 100,000 by arithmetic, 1.25 GB more, and the search stays thin. |
| The slots of highest degree | Not built. A new group of 30 does not stand out among degrees of 150. |
| **Dive from every slot in lists of neighbours, and search around the best dives** (`arena/prospect`) | Kept. About 4,000 slots are searched. Any slot that could join a group is added, and the groups ranked again, so they stay maximal. |
| That for every version | 12 ms slower than peeling in a calm. So peeling goes first while edges are few. |

Against a search 100 times as long (`arena_choice --views emerging`), the first group matched in 12 of 12 windows of a crash and 20 of 20 calm ones. The ten reached 99.5% and 99.8%.
That reference starts from the judge's answer and is thin itself, so it is a weak one.

Three smaller changes:

| Change | Gain |
|---|---|
| The near pairs are scanned on the crew, up to 1 in 128 of all, and the earlier window's products wait for the links | Preparing went from 340 to 35 at 40,000. At 100,000 it no longer gives up: 200 to 110 after the close, for 1.2 s of processor time before it. |
| The 6 to 8% of slots with new caps are scanned in bytes, and both windows close at once | 36 to 31 in the median at 40,000, and 135 to 90 at 100,000, together |

## A short list

When rings gave fewer than ten groups, the judge scanned all pairs to prove that none was left: 6.5 s of processor time at 100,000, on every judge, for a tenth group of four.
Beyond 100 G products, about 25,000 instruments, it now does so only if it has foreseen the pairs. Otherwise the result has the notice that further groups were not ruled out.
**That is a weaker answer, and says so.** At 100,000 a window of 300 is never foreseen, so a list that stays short there keeps the notice.

## The sweep

| | Pairs | Floor | Measured, without a margin |
|---|--:|--:|--:|
| 100,000, AVX-512 | 1.6 G | 250 | 235 |
| 100,000, AVX2 | The same | 500 | 650 |
| 40,000, AVX-512 | 0.25 G | 40 | About 60 |

The floor is two multiplying instructions a cycle on four cores, for all 300 places. Early stops save a little of that. **So the entry is near its floor, and at 100,000 without AVX-512 it misses the goal,** at 850 before the next change.

What could be mended came after the entry. A second sweep, with a margin, had to end before the next close or was lost, and was then made after that close. With AVX2 at 100,000 it takes 835, so it would never end.

| Change | Gain, and price |
|---|---|
| The entry's own sweep has the margin | No second sweep, in the second when the graphs need the cores. The entry's sweep takes a quarter longer: 290 for 235. |
| A later sweep keeps its own copy of the series, and goes on after a close | It may take three steps. 120 MB at 100,000, in a crash only. |
| Rings are prepared beside it, and a large group's watch wears later | One sweep in five steps at 100,000, for one in three |

Not built: sharing one sweep among the judges, which would make them wait for each other; and listing the loose pairs in the calm, which costs 0.6 of a core for ever at 100,000.
After the sweep, a running judge spends 60 ms mostly on one thread: the lower ranks' sweeps, their extension and the draft. That is the next gain at 40,000.

## Niceness does not keep the cores free

Eight spinning threads ran beside a front at 40,000, in two rounds.

| The spinners | The plain entry | An emerging version in the crash |
|---|--:|--:|
| None | 122, 101 | 89, 73 |
| Equal | 235, 222 | 159, 149 |
| Nice 7 | 133, 144 | 103, 100 |
| Nice 13 | 151, 247 | 172, 141 |
| Nice 19 | 197, 160 | 144, 173 |
| **The idle class** | 116, 123 | 74, 84 |

I had meant to raise the niceness. **More of it is worse,** probably since no core looks free, so that waking threads pile up on one. From 25,000 instruments on, work on whole graphs is now in the idle class.
[Its price](priorities.md) is that another busy program starves it, which costs digests and leads but no group. Nodes' loops stay out of it. In a crash on 16 cores, acknowledgements went from 21 to 11 at p99.

Every judge also chose all views with equal right. Now each has its own, and the others' helpers are in the idle class. Their first thread is not, so that a calm cover is as quick as before.
One judge alone on eight cores, with three views:

| The entry at 40,000 | Plain | Emerging |
|---|--:|--:|
| Before | 154, 172 | 276, 517 |
| Its own view is plain | 164 | 230 |
| Its own view is emerging | 321 | 169 |

So it gains the emerging view about 60, and the plain one nothing that shows. It should matter more at 100,000, where the two take 3 and 2 s of processor time, but I did not measure that.

## Hearing the farm

Searchers reported half a period after the root had the graph. So a graph that took over 450 ms was never heard in time, though its finds still became leads a version later.

| Change | Gain |
|---|---|
| The root times a round from the version's groups, and shortens it to as little as 200 ms for a late graph | With one view on 16 cores, two versions after the entry hear nobody, for three. All 17 later ones hear all. |
| A result counts the searchers that were heard since the last close, even on an earlier graph | **This changes the count, and not the help.** It is tested in the simulator, with graphs 1.4 s late. |

The version after the entry cannot hear of its graph, which takes 1.5 s. If leaving costs as many, that is 4 of a crash's 300 versions; I did not run a whole crash.
Three views overload 16 cores, and their graphs then came 1.2 to 2.3 s late.

## The broker's layout

`plan` gave 100,000 instruments 50 correlators, and put a searcher, a judge and a publisher on each of the 15 machines. The fullest needed 31.5 of its 32 GB.
Each correlator follows the log and keeps all returns, and each searcher node takes 0.6 GB of flips as a crash enters.

| Machines | Now |
|--:|---|
| 3 | A judge of the whole market, alone |
| 5 | A gateway and a correlator |
| 7 | A publisher, a judge of lists and a correlator. Two also have a root relay and four searchers. |

A stripe of a sixth takes 1.65 s of processor time after the close, and 3.7 GB. One thread took 640 to 1,030 to renew its blocks, or 3,100 after a crash, so the crew now does: 220 and 1,050.
**The layout is by reasoning, and was not compared on machines.** Its risk is that a gateway's machine sends 0.5 GB as a crash enters.

One view of 100,000 ran through a crash with all nodes on 16 cores. The entry took 788 and the next 23 versions 75 to 236. The graphs were 9 s late, and most were skipped, even before the crash.

Reading the relay showed that the flips of several such versions could exceed a frame, which would have stopped it. It now sends snapshots then. No test reaches that gigabyte.

## On the broker's machines

The build above then ran `broker` on 15 machines without AVX-512, and **the whole market failed there.** The emerging view took 230 to 260 at every calm close, and the judges used 6.4 to 7.1 of their 8 cores.
The crash's entry took 3,602, the next 50 s took 500 to 3,600, and the emerging view skipped seven versions. Correlators took 5.5 cores each, and their graphs were 3 to 5 s late.

I had measured each view alone, and always prepared. I see two causes, by reading and from the profile of the calm:

- **A front that is once late stays late.** It has no time to prepare, so it draws every ring after the next close, which takes about another step.
- **Every judge prepared every view.** The emerging one alone took about 4 s of processor time in each step, on each of the three.

| Change | At 100,000 with `--avx2`, unless stated | Price |
|---|---|---|
| From 25,000 instruments on, a later group with no ring is only mended and extended | A crash's versions take 170 to 360 with nothing prepared (`--behind`). Before, one that was unprepared and also had to sweep took 836 with AVX-512. | After seven such versions the ten groups have 95% of the size of prepared ones. |
| From 50,000 on, a judge rests from another's costly view until its result is late | With AVX-512, two judges and three views, one used 144 s of processor time for 239, in a run 2 s shorter. | When such a view's judge is lost, its next result waits 0.3 to 1.2 s and then starts cold. Not timed. |
| AVX2 adds a short series' products up in 16 bits | Preparing the emerging view takes 2.3 s of processor time for 3.25, and a version in the crash 554 for 573. | Its doubts are a ninth wider. |
| That kernel inlined in the second pass too | Nothing that showed. Not kept. | |

**None of these has run on those machines.** The entry still takes 1,090 with AVX2 here, and they seem about a third slower. So it will miss 750.
A sweep that stopped at a deadline could stay maximal only by taking in a loose member that shuts thousands out. That would show a group far smaller than the true one for several versions, so I did not build it.

Correlators were not made cheaper. `plan` allows 0.7 ns a pair, and those machines took about 1.6.

## Cheaper correlators

Session 4. A [late judge](late-judges.md) now searches its groups again. These are ms of processor time in each step, for a sixth of 100,000 instruments, in one run each:

    build/bench_correlation --profile stress --instruments 100000 --tails 4 --stripes 6 --threads 8 --steps 20 --views emerging [--avx2]

| | AVX2, before | Now | AVX-512, before | Now |
|---|--:|--:|--:|--:|
| An emerging view | 1,181 | 380 | 673 | 253 |
| A plain view: the step, and eight times the time to prepare | 732 + 1,366 | 708 + 967 | 380 + 633 | 453 + 542 |

- **An emerging view's short window was sketched anew at every step,** in floats, and its cells were then read once. Its pairs are now multiplied in bytes, as a judge does. That also frees 770 MB.
  The price is that the graph which checks a judge's emerging groups comes from the same kernel. Tests compare both with brute force.
- **Beyond 50,000 instruments a block is renewed every 15 steps, and not 9.** Every 21 gave 832 + 719, but took 1,950 ms to recover from a crash, against 1,020.

With a market-neutral view taken as a plain one, three views go from 5.4 cores to 3.7 with AVX2, and from 2.7 to 2.2 with AVX-512.
Renewing runs at about 41 G multiplications a second on a core, which is near what floats allow. What is left, and was not built: renewing in 16 bits, which could halve it, and one product for both the plain and the neutral view.

A judge's calm close of the emerging view takes 130 ms at 100,000 with AVX2: 12 to close the series, 12 to round them, 48 for the links, 20 to list them, 17 for the dives and 16 to search.
No part stands out, so it was left. In a crash, 490 of its 610 are the scan of all pairs.

**The farm** was heard in 90 of a crash's first 93 versions, at 40,000 with one view and all nodes on 16 cores. The three were the first. The worst screen had the crash's groups after 222 ms. The leaving was not in that run.
