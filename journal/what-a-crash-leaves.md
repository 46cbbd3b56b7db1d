# What a crash leaves, and the judges' slowest versions

The developer was a model. This follows [wide-markets](wide-markets.md) and [late-judges](late-judges.md). At 100,000 instruments three things were open: a crash's first version took a judge about 1 s,
its ten groups had 95% of the best size where 98% is promised, and in the calm a view was chosen after 536 ms at p99. The judges' [standstill of 15 s](bugs/judges-stand-still-after-a-late-feed.md) has its own entry.

Times are ms on eight virtual cores of an Intel Xeon with AVX-512, with other work on the host. A figure is one run unless it has a range.

    build/arena_crash --profile world --tails 4 --threads 8 --stays --seed 11 --versions 3
    build/arena_choice --profile stress --tails 4 --seed 12 --crash --skip 15 --versions 3 --sample-every 1 --unprepared --verbose

## The limit

One of these cores does 1.9 byte-multiplying instructions a nanosecond, each for 16 pairs and 4 places.

| Work | Pairs | Places that must be multiplied | Floor, processor | Measured |
|---|--:|--:|--:|--:|
| A crash's sweep | 1.3 G | About 175 of 300, with early stops | 1,900 | 2,860 before, of which the kernel had 1,900 |
| An emerging view's scan | 5 G | 20 | 820 | 890 |

The 175 is worked out from the kernel's time; all 300 would take 3,200. **So both kernels are at their floor,** and only what surrounds them could be cut.

## The groups that a crash leaves

Behind the large group, a crash leaves one for each sector. The judge swept the rest along the market's series again and again, which gave 2,151, 1,136, 758, 586 and less. It found a few sectors by rings around the step's largest moves, and the others only later.
A sector's group lies along another series: the market's together with its own.

`arena/themes` finds those series by spherical k-means on 1,024 of the slots that are left, with their common series taken out. Each centre is then replaced by the mean of the 256 closest slots of the market, and the judge sweeps along the most promising one, again and again.
That takes 14 ms, and 2.5 for each sweep. The rings around the largest moves are no longer drawn in such a version, and the market is no longer sampled in the next ones.

| The ten groups as a crash enters | Before | Now |
|---|--:|--:|
| 40,000, against a search 100 times as long of the whole graph | 96.2% | 99.8% |
| 100,000, against the judge's own second version after it: seed 5; seed 11 | 93.3%; 90.8% | 100.1%; 100.1% |
| A judge that never prepares, at 100,000, in each of the first eight versions | [94.6% and rising](late-judges.md) | 56,906 to 56,990, where a prompt one has 56,923 to 57,038 |

The largest group is the same as before. Seeds 11 and 12 were not tuned to.

| Tried | Outcome |
|---|---|
| Choosing the next series by the sum of its slots' squared shares over a bar | The market's own always won, by its many middling slots, and no sector was swept. It now counts the slots whose share links nearly all pairs. |
| No replacing of the centres | 1.2% smaller, since a cluster is often one industry. |
| 16 centres, 3 or 5 rounds, 2,048 slots | Within 0.3% |
| Sectors before the market's second group | A total 1% larger, but the second group is 1,848 for 2,160. Ranks go by size, so it was not kept. |

**I first reported this as a quarter quicker, and that was one seed:** 663 to 447 on seed 5, where the rings had taken 168. On seed 11 it is 409 to 435 before and 390 to 449 after, and at 40,000 it costs 9 ms.

## The sweep's margin

The first sweep also notes the 3 million pairs that are within 0.03 of the threshold, so that the next versions need no sweep. Their exact correlations took a quarter of its time, and the version itself does not need them.
The kernel now tells, with no further instruction, which of them may miss the threshold itself. The others are measured while the next version is prepared, or at its close if there was no time.

| Three runs in turn | Before | Now |
|---|--:|--:|
| 100,000: the first version | 468 (415-508) | 401 (395-407) |
| Its processor time | 2,937 | 2,306 |
| Preparing the next | 394 | 436 |
| 40,000: the first version | 119 (118-122) | 105 (101-118) |

With three gateways and a publisher, and before this change, a crash of 100,000 was chosen at 515, committed at 534, and written to 100 screens by 553. Played on two threads, the last of those had it at 743. No correlator ran.

## The calm

The 536 was the p99 of all choices, and also counted those that a judge makes for another's view and that are not logged. The third judge was always the last because only it chooses three views. Logged results had 392.
The slowest view is the emerging one, whose judge that is. **I could not reproduce its tail.** Alone it takes 80 in the median and 120 at worst in 200 versions. Unprepared it takes 220 to 310, and preparing it takes 1.2 to 1.6 s of processor time in each step.
A judge began that only after the commit of its last result, so on a host that steals cores one slow version could make the next unprepared. It now begins at once, and logs a version that takes over 200 ms, with whether it was prepared.

On 15 machines whose hosts stole little, choices then had a p99 of 140 and 144 in two runs, and results were encoded by 169. **But release 0.8.0 had no tail there either:**
over 38 versions its third judge was done at 115 in the median and 167 at worst, against 117 and 151, and 119 and 158. So the tail was probably that run's hosts, and the change has no measured gain.

Those two runs logged three versions of the plain and neutral views at 280 to 300. In the benchmark the plain view's slowest follow a move of the whole market, after which all ten groups outgrow their rings, and got new ones one by one.
Now the first is settled, and then the others side by side.

| The plain view, seed 9401 | Before | Now |
|---|--:|--:|
| Groups of about 800 grow to 1,200 | 140 | 78 |
| The first grows from 2,000 to 4,600 | 225 | 193 |
| The versions after that | 52 to 59 | 44 to 51, for a fifth more processor time |

Settling the first two before the others was slower, at 85 and 212.

## Hard inputs

Generated steps were altered in a copy of the benchmark, at 100,000. These are ms of processor time for the worst version.

| Input | View | |
|---|---|--:|
| Every price falls by 40% | Plain; neutral | 1,268; 594 |
| Half rise and half fall by 9% | Plain | 1,790 |
| Every step has moves of several percent | Plain | 2,243 |
| The window fills after 30 empty steps | Emerging | 1,763 |
| A fifth of the market begins to move together | Emerging | 7,125 |

The last took more than a step for every version, since much of it ran on one thread. Two changes bring it under one.

| | Before | Now |
|---|--:|--:|
| 18 million edges. A slot with over 192 neighbours now dives only in proportion. | 1,098 | 680 |
| 47 million, in a matrix of the whole market. The crew now clears and fills that, and takes its pages. | 1,623, and then 1,000 | 716, and then 740 |

The ten groups' total stayed within 1%. Work is bounded by all pairs times the window's places: if half of all pairs were linked, checking the earlier window would take about 12 s of processor time, by arithmetic.

## What stands in the way

- **A crash's first version** is 240 of kernel and 160 of all else: making nine groups maximal 32, the large one's search 17, the draft 15, the series 14, the sweeps along them 30. Only sharing the sweep among the judges could cut the 240, and would make them wait for each other.
- A second move of the whole market during a crash costs a sweep again, which was seen in two of five runs.
- Preparing an emerging view spends a third of its time on telling sure pairs from doubtful ones, which it does not need. That is off the critical path.
- All three views wait 9 to 13 ms for the tape, most of it for the emerging view's caps.
