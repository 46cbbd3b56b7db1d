# Where the time goes

Session 2.

## The questions for separate machines

They were written down before any machine was borrowed. One machine of 32 cores cannot hold the whole `firm`, and has one disk, one clock and no distance.

1. At the full size, which phase takes the time, and do the machines compute, send, write or wait meanwhile?
2. Does the tail follow the slowest machine, before and after this round's changes?

A third was added while the last cluster ran: what gives out first at four times the views and screens?

The smallest cluster that answers them is the target's own: 15 machines of 8 cores in three zones, one to feed them, and ten small ones for the screens.

## Method

The load is that of [the firm on machines](firm-on-machines.md), with 150 trades a second in place of 50. Times are ms from the close, as median / p99 over the versions.

- **Phases** come from `comove node --trace`, read by `bench/path/phases.py`. A node is done with a phase when 99% of its results have passed. With five or six nodes in a phase, the 90% mark is the last node.
- **What the cores did** comes from `bench/path/cores.py`: perf samples of all cores for 15 s, sorted by their time after the close and by the kernel's call chain. The tunnel that carries the machines' traffic is a process, so its share counts partly as computing.
- **The limit** is `bench_floor` on the idle machines, which passes a version's bytes through one sync to 5,000 sockets with no work on them. To that we add 6 ms, which is the list prototype's 306 processor ms over the judges' 48 cores.
- **A slow machine** has all its nodes stopped for 2 to 20 ms at a time, for a quarter of the time (`bench/end_to_end/steal.py`).

## Before this round's speed work

The build is `f4f39e0c`, with six judges. The machines were Zen 3 or 4, and **their hosts were crowded:** they stole up to 45% of a machine's time, and over 20% on five of the fifteen.

| | Windows | p50 | p99 | Worst |
|---|--:|--:|--:|--:|
| **The limit** (the middle one of the ten machines of screens) | 30 | 32 | 86 | 90 |
| **Calm** | 275 | 129 | 386 | 534 |
| The leader's machine is slow | 39 | 213 | 1,325 | 1,403 |
| A machine with a judge and a publisher is slow | 39 | 140 | 365 | 486 |
| A crash enters | 13 | 208 | 555 | 755 |
| A quote's acknowledgement, over the whole run | | 37 | 710 | 1,273 |
| An alert at its webhook, in the calm | | 383 | 1,167 | 1,652 |

So the calm took four times the limit, in the median and at p99. No version was skipped, and none differed between screens.

| Phase of the calm | Nodes | Results | A result | Half the nodes done | 90% | The last | Most often last |
|---|--:|--:|--:|--:|--:|--:|---|
| sealing | 1 | 1 | 7.7 / 180.8 | 7.7 / 180.8 | 7.7 / 180.8 | 7.7 / 180.8 | gateway-2, 100% |
| sealed | 1 | 1 | 9.9 / 183.9 | 9.9 / 183.9 | 9.9 / 183.9 | 9.9 / 183.9 | gateway-2, 100% |
| step committed | 5 | 5 | 31.9 / 246.2 | 28.4 / 215.3 | 52.0 / 297.5 | 52.0 / 297.5 | gateway-1, 61% |
| step at judge | 6 | 6 | 31.6 / 224.3 | 30.6 / 217.0 | 40.5 / 227.2 | 40.5 / 227.2 | judge-5, 43% |
| market chosen | 6 | 18 | 68.1 / 300.8 | 61.3 / 269.9 | 96.6 / 324.8 | 96.6 / 324.8 | judge-5, 41% |
| market logged | 1 | 3 | 63.1 / 269.0 | 54.6 / 263.7 | 54.6 / 263.7 | 54.6 / 263.7 | gateway-2, 100% |
| market committed | 5 | 15 | 109.2 / 381.5 | 99.3 / 325.3 | 142.6 / 390.1 | 142.6 / 390.1 | gateway-1, 70% |
| market encoded | 5 | 15 | 107.2 / 352.4 | 101.3 / 320.1 | 112.0 / 334.5 | 112.0 / 334.5 | publisher-1, 31% |
| list chosen | 6 | 1179 | 51.2 / 311.6 | 160.9 / 391.8 | 189.4 / 470.7 | 189.4 / 470.7 | judge-2, 26% |
| list offered | 6 | 1138 | 55.6 / 334.2 | 146.2 / 371.4 | 161.3 / 423.7 | 161.3 / 423.7 | judge-5, 23% |
| list logged | 1 | 1000 | 67.5 / 278.0 | 133.9 / 346.5 | 133.9 / 346.5 | 133.9 / 346.5 | gateway-2, 100% |
| list committed | 5 | 5002 | 116.2 / 393.8 | 164.4 / 424.6 | 228.1 / 552.1 | 228.1 / 552.1 | gateway-1, 68% |
| list heard | 5 | 3984 | 118.4 / 380.0 | 168.3 / 425.1 | 190.1 / 467.1 | 190.1 / 467.1 | publisher-2, 32% |
| list encoded | 5 | 3984 | 122.3 / 385.5 | 170.3 / 426.3 | 198.6 / 476.4 | 198.6 / 476.4 | publisher-2, 34% |
| written | 5 | 10000 | 126.4 / 399.3 | 174.7 / 436.7 | 214.4 / 487.9 | 214.4 / 487.9 | publisher-5, 38% |

In the 150 ms after a close, by which half of the publishers were nearly done:

| Machines of | Computing | Sending | Disk | Waiting | Stolen | Busiest thread, ms of the 150 |
|---|--:|--:|--:|--:|--:|---|
| The leader | 19% | 8% | 2% | 71% | 2% | Its main thread, 119 |
| The other gateways | 14-20% | 6-8% | 1-2% | 70-79% | 1-45% | Their main threads, 71 to 108 |
| Judges | 37-52% | 2-7% | 0 | 42-61% | 0-23% | Crews, 226 to 290 in all |
| Publishers | 25-31% | 7-8% | 0 | 61-68% | 9-36% | Requests and rules, 92 to 108 |

**The machines mostly wait, and they wait for the gateways' single threads.** The two commits take 22 and 49 ms of the median's 129, where one machine with a quarter of the load had 3 for both.
A quarter of the leader's thread is `malloc`, and most of the rest is hashing, comparing and copying the names of views and keys. Followers do 60 to 90% as much.

**Why the last were last.**

- Among gateways it is a slower machine. Gateway 1 was last in 61 to 70% of the versions, and its host stole 45%. It is not needed for a majority.
- Among judges and publishers no machine stands out. A judge's last lists end at 160, three times its median, since the whole market's three views run on the same cores at the same time.
- **The worst versions were sealed late:** 181 at p99, against 8. Their commits were then as quick as any, so the leader had no backlog of its own, and the quotes had probably come late. The producer's machine was not profiled in this run.
- A slow leader fell up to a second behind the feed, and kept the lead for 10 s.

## After the first changes

The build is `f40ef24f`, with the changes of [steps ahead](steps-ahead.md), [slow judges](slow-judges.md), [rolling lists](rolling-lists.md), [the gateways' results](results-through-the-gateways.md), [the screens' threads](results-to-screens.md),
[the leader's health](health-chooses-the-leader.md) and [mimalloc](allocator.md), laid out by `plan --list-views 1000`. **This set of machines differed:** it had no AVX-512, but its hosts stole only 0 to 9%. So the gain over the first run is not all ours.

The generator changed too. It took 0.8 of a core at this rate, half of that in two cache misses a quote, so on a crowded host it could not keep up. That is our guess at the first run's late seals. Those misses now overlap.
That change was not timed by itself, and the p99 of sealing fell from 181 to 7.

| | Windows | p50 | p99 | Worst |
|---|--:|--:|--:|--:|
| Calm | 129 | 78 | 127 | 183 |
| The leader's machine is slow | 39 | 79 | 193 | 226 |
| The next calm, with one version of the whole market at 798 | 18 | 83 | 147 | 798 |
| A machine with a judge and a publisher is slow | 39 | 72 | 114 | 141 |
| A crash enters: list views | 13 | 75 | 114 | 134 |
| The whole market meanwhile | 13 | 131 | 593 | 626 |
| A quote's acknowledgement | | 14 | 70 | 252 |

The medians were: step at a judge 12, list offered 17, logged 26, committed 51, heard by a publisher 64, written 70, read 78. So the way from an offer to a publisher still took 47 of the 78 ms,
and the leader's main thread was still 86% busy for the first 100 ms. At the 798, all three judges were slow on one view, so it was work and not a machine. We did not find out which work.

## At the end of the session

The build is `0709a610`, on a third set of machines with AVX-512 and a new seed. The screens' machines had four cores. The old build then ran on the same set, with the new generator.
**That is one run of each, twenty minutes apart, and the hosts' load varied:** while the new one was profiled, they stole 66% of one machine's time and 18 to 28% of four others'.

| p50 / p99 / worst | `f4f39e0c` | `0709a610` | Goal |
|---|--:|--:|--:|
| **The limit** | 20 / 45 / 47 | The same | |
| **Calm** (150 and 480 windows) | 109 / 200 / 315 | **64 / 156 / 360** | p99 90: missed |
| The slowest view's own p99 | 277 | 200 | 150: missed |
| The leader's machine is slow | 145 / 262 / 321 | 50 / 125 / 256 | 1.35 times the calm: met |
| A machine with a judge and a publisher is slow | 108 / 198 / 546 | 57 / 138 / 282 | The same: met |
| The leader's machine is cut off, and returns | Not run | 50 / 148 / 198 | Worst 250: met |
| A zone without the leader is cut off, and returns | Not run | 58 / 127 / 208 | Worst 1,000: met |
| A crash enters: list views | 111 / 459 / 716 | 57 / 106 / 160 | Worst 250: met |
| The whole market meanwhile | 155 / 916 / 920 | 98 / 374 / 378 | Worst 250: missed |
| A quote's acknowledgement | 17 / 125 / 319 | 12 / 57 / 210 | p99 40: missed |
| Cores of all nodes; of the judges | 43; 14.2 | 30; 5.3 | |

Each fault struck once, and has 13 to 44 windows. The four quarters of the new build's calm had p99s of 138 to 189, so its gain at p99 over the old one is small beside the noise, unlike that in the median.
The slow cases came out quicker than the calm, which only says that the hosts' own stealing mattered more than ours. No version was skipped, and none differed between screens.

The calm has 480 windows and not 600, because the screens first started before their views were made. **No result of these runs was recomputed by the second implementation, and this run's alerts were not timed:** the producer's machine was cleared before its files had been fetched, and that check was not run for the earlier sets either.
The screens only show that all got the same groups. The tests on one machine do the recomputing.

| Phase of the calm | Nodes | Results | A result | Half the nodes done | 90% | The last | Most often last |
|---|--:|--:|--:|--:|--:|--:|---|
| sealing | 1 | 1 | 2.6 / 14.3 | 2.6 / 14.3 | 2.6 / 14.3 | 2.6 / 14.3 | gateway-4, 78% |
| sealed | 1 | 1 | 5.0 / 17.4 | 5.0 / 17.4 | 5.0 / 17.4 | 5.0 / 17.4 | gateway-4, 78% |
| step committed | 5 | 5 | 15.4 / 49.2 | 15.2 / 38.4 | 19.4 / 64.7 | 19.4 / 64.7 | gateway-1, 48% |
| step at judge | 3 | 3 | 10.1 / 35.4 | 9.9 / 25.9 | 11.2 / 38.8 | 11.2 / 38.8 | judge-3, 68% |
| market chosen | 3 | 9 | 24.3 / 157.4 | 20.3 / 48.7 | 26.5 / 151.6 | 26.5 / 151.6 | judge-3, 79% |
| market logged | 1 | 3 | 28.9 / 59.5 | 26.9 / 57.1 | 26.9 / 57.1 | 26.9 / 57.1 | gateway-4, 78% |
| market committed | 5 | 15 | 48.7 / 106.9 | 44.2 / 90.2 | 54.2 / 124.1 | 54.2 / 124.1 | gateway-1, 47% |
| market encoded | 5 | 15 | 50.8 / 103.4 | 48.3 / 97.5 | 52.6 / 109.9 | 52.6 / 109.9 | publisher-4, 25% |
| list chosen | 5 | 1031 | 13.5 / 85.2 | 29.8 / 107.0 | 61.7 / 130.7 | 61.7 / 130.7 | judge-6, 40% |
| list offered | 5 | 1021 | 15.3 / 81.5 | 27.7 / 102.0 | 38.2 / 120.0 | 38.2 / 120.0 | judge-6, 32% |
| list logged | 1 | 1000 | 24.1 / 68.1 | 40.3 / 127.2 | 40.3 / 127.2 | 40.3 / 127.2 | gateway-4, 78% |
| list committed | 5 | 5002 | 45.1 / 108.6 | 58.2 / 105.2 | 67.2 / 162.0 | 67.2 / 162.0 | gateway-1, 51% |
| list heard | 5 | 3519 | 55.3 / 123.5 | 69.1 / 157.5 | 79.3 / 817* | 79.3 / 817* | publisher-2, 29% |
| written | 4 | 10000 | 59.3 / 124.7 | 76.5 / 133.9 | 83.9 / 198.8 | 83.9 / 198.8 | publisher-2, 30% |

A star marks a figure that is probably of a publisher with almost no screens, whose few results include new views' first ones. Judges of lists only do not mark their steps.

| In the first 80 ms, machines of | Computing | Sending | Disk | Waiting | Stolen | Busiest thread, ms of the 80 |
|---|--:|--:|--:|--:|--:|---|
| The leader | 27% | 10% | 3% | 61% | 9% | Its main thread, 67 |
| The other gateways | 11-14% | 5-6% | 1-2% | 77-83% | 1-25% | Their main threads, 22 to 33 |
| Judges | 20-36% | 1-2% | 0 | 62-79% | 1-66% | Crews, up to 86 in all |
| Publishers, three of them with a judge | 19-41% | 4-8% | 0 | 52-74% | 0-7% | Screens' threads, up to 71 in all |

**Why the last were last.** Now it is the slower machines: gateway 1 and judge 3 were last most often, and their hosts stole 25% and 66%. Neither is waited for. Among the judges of lists it was judge 6, beside the publisher that checks the rules.

### What stands in the way

The calm is three times the limit in the median, and three and a half times at p99.

1. **From a judge's offer to a publisher takes 40 of the median's 64 ms:** 9 to be logged, 21 to be committed and 10 to be heard. The step's commit, just before, takes 10. The leader's main thread is 84% busy meanwhile, with quotes as much as with results,
   and its tunnel and link threads are about 70% busy each. So a result waits in queues behind 20 MB/s of quotes to four followers. Untried: sending quotes to only two followers while a close's results pass; taking quotes in on another thread;
   one source for the rules' follower, which takes half of what the gateways serve; no link threads.
2. **The whole market's search in a crash,** at 374 ms, and at 593 without AVX-512. Nobody worked on it in this session, nor on hearing the farm in a crash.
3. **Too much moves on noisy hosts.** The lead changed hands 12 times in 16 minutes, six of them by hand-over at 4 to 5% of time stalled. Publishers sent screens away about 40 times. We do not know what that costs the calm.

## Four times the views and screens

The same build and machines then had 4,000 list views and 20,000 screens, laid out by `plan --list-views 4000 --screens 20000`, which puts a judge and a publisher on every machine.
**This is not `broker`:** it kept 40,000 instruments, 1,000 books and 150 trades a second. All views were admitted, no version was skipped, and none differed between screens.

| | Windows | p50 / p99 / worst | Slowest view's p99 |
|---|--:|--:|--:|
| Calm | 98 | 135 / 308 / 703 | 608 |
| A crash enters | 13 | 158 / 338 / 848 | |

| A result, median | At a judge | Offered | Logged | Committed | Written |
|---|--:|--:|--:|--:|--:|
| 1,000 views | 10 | 15 | 24 | 45 | 59 |
| 4,000 views | 11 | 26 | 49 | 141 | 136 |

"Committed" is over all five gateways, so it can be later than "written".

**The commit gives out first, and not the judges.** The leader has logged 99% of the results at 74 ms, and half of the gateways have committed them at 196. In the first 200 ms the leader's tunnel is 84% busy and its link threads 82%, and the machines wait for 31 to 77% of the time.
So the bytes that the leader sends are the likely limit. The wait also makes work: judges chose 5,371 results for 4,000 views and offered 5,913, as they cover for views that are logged but not yet heard.
Acknowledgements took 13 / 167. The nodes used 34 cores and 70 GB.

Next: count a close's bytes in the log, and cut them by storing edits or by sending trends later. Tell judges what is logged, so that they do not cover it.

## The firm again, in session 3

The build is `8f20c63b`, on the machines of [the broker's run](broker-on-machines.md), with seed 8311. **This was the noisiest set so far.** While profiled, the five gateways' hosts stole 12, 17, 32, 34 and 75% of their time,
and gateway 5 was behind whenever we looked. So there was often no quick majority. It is one run.

| Span | Windows | All: p50 / p99 / worst | Whole market | Lists | Slowest view's p99 | Never came | Differing |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 610 | 74 / 287 / 778 | 66 / 264 / 702 | 75 / 289 / 778 | 559 | 0 | 0 |
| A machine with a judge and a publisher is cut off for 15 s | 53 | 70 / 227 / 423 | 64 / 220 / 378 | 71 / 227 / 423 | 352 | 0 | 0 |
| A crash enters | 16 | 86 / 545 / 688 | 120 / 549 / 688 | 83 / 544 / 688 | 688 | 0 | 0 |

**That is worse than the 64 / 156 above, and every goal of time is missed.** The hosts may explain it, but we did not run the old build beside it, so a loss from this session's changes is not ruled out. Entries passed on by a slow follower are the first suspect.
The seal's p99 was 126 ms, against 17 before, and every later phase inherits that. The four quarters had p99s of 199 to 323. The lead changed eight times.

Alerts reached the webhook in 209 / 632 in the calm, and up to 9 s late in the crash. Quotes were acknowledged in 22 / 205. Ranking 1,000 books took 224 / 1,347, and minutes back 696 / 5,850.
One version of each of the three whole views was replayed from the log, with the same digest. The recomputing of lists was stopped unfinished. The nodes used 36 cores and 44 GB.

| Point | Nodes | Results | A result | Half the nodes done | 90% | The last | Most often last |
|---|--:|--:|--:|--:|--:|--:|---|
| sealing | 1 | 1 | 3.4 / 123.7 | 3.4 / 123.7 | 3.4 / 123.7 | 3.4 / 123.7 | gateway-1, 100% |
| sealed | 1 | 1 | 5.8 / 126.2 | 5.8 / 126.2 | 5.8 / 126.2 | 5.8 / 126.2 | gateway-1, 100% |
| step committed | 4 | 4 | 26.9 / 722.4 | 22.7 / 167.0 | 61.7 / 876.6 | 61.7 / 876.6 | gateway-4, 69% |
| step at judge | 3 | 3 | 11.1 / 167.4 | 10.9 / 141.4 | 11.8 / 142.2 | 11.8 / 142.2 | judge-1, 49% |
| market chosen | 3 | 9 | 30.7 / 179.3 | 25.7 / 153.5 | 29.7 / 161.1 | 29.7 / 161.1 | judge-3, 49% |
| market logged | 1 | 3 | 32.9 / 183.7 | 29.5 / 160.0 | 29.5 / 160.0 | 29.5 / 160.0 | gateway-1, 100% |
| market committed | 4 | 13 | 63.4 / 827.9 | 57.1 / 202.5 | 111.7 / 906.9 | 111.7 / 906.9 | gateway-4, 72% |
| market encoded | 5 | 15 | 62.8 / 223.1 | 57.4 / 195.2 | 80.1 / 235.6 | 80.1 / 235.6 | publisher-2, 79% |
| list chosen | 4 | 1013 | 17.0 / 170.9 | 42.1 / 161.6 | 53.6 / 207.3 | 53.6 / 207.3 | judge-7, 39% |
| list offered | 4 | 1017 | 19.0 / 172.3 | 42.9 / 198.3 | 55.3 / 207.6 | 55.3 / 207.6 | judge-7, 39% |
| list logged | 1 | 1000 | 27.4 / 190.4 | 53.0 / 217.7 | 53.0 / 217.7 | 53.0 / 217.7 | gateway-1, 100% |
| list committed | 4 | 4282 | 60.3 / 826.5 | 77.5 / 254.9 | 145.9 / 978.5 | 145.9 / 978.5 | gateway-4, 68% |
| list heard | 5 | 2435 | 63.6 / 237.4 | 82.0 / 263.1 | 101.8 / 283.9 | 101.8 / 283.9 | publisher-2, 69% |
| list encoded | 5 | 2010 | 65.6 / 246.9 | 85.2 / 268.8 | 307.5 / 990.7 | 307.5 / 990.7 | publisher-2, 64% |
| written | 4 | 10000 | 65.3 / 240.2 | 85.8 / 270.0 | 100.9 / 292.2 | 100.9 / 292.2 | publisher-1, 54% |

**The next question for the machines:** is the firm slower with this session's build than with `35f42b7c`, when the two alternate on one set?

On a further set they alternated, twice each, with no books, seed 8419 and 95 calm windows a run. No version was skipped or differed, and no answer was recomputed.

| In order | p50 / p99 / worst | Cores that the hosts stole | Changes of leader |
|---|--:|--:|--:|
| `35f42b7c` | 65 / 154 / 305 | 10.9 | 5 |
| `8f20c63b` | 52 / 201 / 498 | 12.0 | 0 |
| `35f42b7c` | 64 / 323 / 479 | 11.4 | 5 |
| `8f20c63b` | 63 / 183 / 278 | 7.4 | 2 |

**They show neither a loss nor a clear gain.** The old build's own p99 doubled between its runs, so on such hosts a single run cannot tell two builds apart. The books' part in the 287 is still not known.
