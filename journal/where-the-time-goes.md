# Where the time goes

Session 2.

## The questions for separate machines

They were written down before any machine was borrowed. One machine of 32 cores cannot hold the whole `firm`, and has one disk, one clock and no distance.

1. At the full size, which phase takes the time, and do the machines compute, send, write or wait meanwhile?
2. Does the tail follow the slowest machine, before and after this round's changes?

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
