# Fault runs of release 0.3.0

These are the runs that the release was judged by, each beside 0.2.0's where there was one. [failover.md](failover.md)
tells how faults came to be hidden, and [Failures](figures/failures.md) has the method. The runs were made
at several commits from `bd709a0` to `2495a79`, and each row is one run. The timed faults of 0.2.0 ran on the slowest set of
machines, where its median with no fault was 62 ms. Its slowest results after a loss of power came from playing all
screens on one thread.

## Three machines

Each fault struck 24 times, for a second, between 20 ms before a close and 30 ms after it. A strike's result is the slowest
of 200 screens over that version and the next four, so the healing counts too. Acknowledgements are those of the whole
run, each timed from when its quote was due. Times are in milliseconds, and misses are in bold.

| One machine is | A strike's result: least / median / p90 / worst | 0.2.0: median / worst | Acknowledged: p50 / p99 / p99.9 / worst | 0.2.0: p99 / worst |
|---|---|---|---|---|
| Killed | 56 / 70 / 79 / 87 | 116 / 182 | 6.3 / 32 / 49 / **61** | 48 / 107 |
| The same, run again | 34 / 59 / 79 / 91 | | 5.8 / 21 / 42 / **56** | |
| Without power | 32 / 54 / 76 / 78 | 276 / 613 | 5.4 / 15 / 39 / **57** | 177 / 222 |
| The same, on slower machines | 78 / 101 / 123 / **133** | | 7.2 / 41 / 82 / **111** | |
| Paused | 43 / 64 / 72 / 76 | 261 / 279 | 6.4 / 18 / 48 / **56** | 167 / 217 |
| The same, run again | 51 / 74 / 82 / 93 | | 6.2 / 16 / 42 / **60** | |
| Cut off both ways | 40 / 62 / 72 / 75 | 255 / 303 | 6.1 / 16 / 40 / **50.2** | 163 / 221 |
| Unable to hear | 48 / 73 / 89 / 94 | 277 / 307 | 6.4 / 24 / 49 / **64** | 183 / 245 |
| The same, run again | 51 / 70 / 85 / 93 | | 6.3 / 19 / 46 / **61** | |
| Unable to be heard | 37 / 56 / 65 / 74 | 248 / 299 | 6.0 / 13 / 36 / 45 | 165 / 222 |
| Cut off from clients alone | 31 / 41 / 48 / 54 | 902 / 1,588 | 5.4 / 20 / 27 / 36 | 1,594 / 1,798 |

| One connection is stalled | | | | |
|---|---|---|---|---|
| The producer's, to the leader | 31 / 32 / 38 / 40 | 964 / 1,583 | 5.4 / 22 / 132 / **143** | 1,539 / 1,714 |
| The same, run again | 31 / 34 / 40 / 43 | | 5.7 / 19 / 26 / 33 | |
| The same, on other machines | 34 / 45 / 51 / 59 | | 7.1 / 26 / 33 / 44 | |
| One between nodes | 37 / 40 / 46 / 46 | 73 / 84 | 5.7 / 10 / 14 / 35 | 17 / 28 |
| A screen's | 37 / 40 / 43 / 44 | 73 / 114 | 5.7 / 11 / 16 / 20 | 15 / 28 |

These faults lasted longer, and were not timed to a close. Results are all arrivals at all screens.

| | Windows | Results: p50 / p99 / p99.9 / worst | 0.2.0: the same | Acknowledged: p50 / p99 / p99.9 / worst | 0.2.0: the same |
|---|--:|---|---|---|---|
| No fault | 1,714 | 38 / 51 / 57 / 69 | | 6.9 / **12.7** / 18 / 66 | |
| No fault, on quicker machines | about 250 | 35 / 44 / 46 / 49 | 56 / 65 / 69 / 71 | 5.8 / **10.5** / 14 / 22 | 6.2 / 12.6 / 17 / 22 |
| 0.5% loss on every link | about 250 | 36 / 50 / 80 / 245 | 56 / 73 / 159 / 276 | 6.7 / 13.6 / 30 / 50 | 5.7 / 19 / 178 / 220 |
| One machine at a time with 125 ms of delay and 4% loss, for 4 s, over 20 times | about 230 | 42 / 66 / 86 / 89 | 62 / 315 / 352 / 355 | 6.9 / 15 / 37 / 55 | 7.0 / 281 / 460 / 556 |

In no run of 0.3.0 was a result skipped, late or different between screens, and a replay gave the live digest for every
window of every run but that of `stress`, the two with a delay and one without a fault, where it was cut short. The 28 minutes without a fault had no election.

## 64 machines

With five gateways, and one machine paused at each strike.

| Load | Strikes | A strike's result: least / median / p90 / worst | All results: p50 / p99 | Acknowledged: p50 / p99 / p99.9 / worst |
|---|--:|---|---|---|
| `busy`, 500 searchers | 24 | 33 / 54 / 63 / 71 | 33 / 63 | 5.9 / 10 / 35 / 48 |
| `stress`, 88 searchers | 20 | 86 / 213 / 293 / **373** | 93 / 339 | 8.6 / 181 / 257 / 297 |

The target at `stress` is 200 ms. Its seals came up to 150 ms after the close. That run was made before seals and checkpoints became
several times quicker, when they stretched a leader's patience to 40 ms and more. It has not been repeated.

## The misses

- **An acknowledgement that meets an election takes 45 to 64 ms.** It waits about 2 ms to be sent, 15 to 18 for the leader's
  patience, 8 to 12 for the election's round trips and syncs, and 6 or more to be sent again and committed, behind the rest
  of the backlog. Only [a design without a leader](leader-or-quorum.md) avoids that.
- **A leader that cannot hear** may be unable to say so, since TCP soon stops sending without acknowledgements. The
  followers' patience then starts only when it falls silent.
- **On the slowest machines, a loss of power cost up to 133 ms.** The seal came up to 62 ms after the close. We did not find why
  that election was slower there.
- **One run of the producer's stall had an acknowledgement of 143 ms,** with no election and no slow result. We did not
  find the cause, and two further runs did not show it.
- **With no fault, the acknowledgements' p99 is over its target of 10 ms.** `busy` sends 3 M quotes a second for 100 ms every
  7 s, which is 8% of its quotes, and they queue.

## Rough feeds and slow places

With the `rough` profile on 3 × 8 cores, whose slowest timely line is up to 950 ms behind, the median result came 1,022 ms
after its close. The leader's machine was paused 24 times around the moment of the seal. Twenty strikes' results took 1,026 to
1,066 ms. The other four, in two pairs a minute apart, took up to 1,533 ms: that is the rhythm at which a line falls
silent, and a window waits 1.5 s for it.

The demo ran for 110 s on two cores beside two spinning processes, and again beside six. Nothing was skipped or late, and the
slowest result took 342 ms. After start-up no leader was suspected, though the lead was handed over two or three times for slowness.
Gateways 10 ms apart were only simulated: they keep their leader (`sim_log_test --gtest_filter='*Patience*'`).

## What it costs

Under `busy`, with no fault. The two releases ran at the same time on different machines, whose speeds differ.

| | 0.2.0 | 0.3.0 |
|---|--:|--:|
| The leader's input, MB/s; the difference is quotes sent twice | 4.9 | 5.2 |
| The leader's output, MB/s | 6.5 | 6.5 |
| Messages that the leader sends each second | 1,750 | 2,170 |
| Stored by each gateway, MB/s | 3.2 | 3.2 |
| The leader, cores | 0.28 | 0.32 |
| A follower, cores | 0.17 to 0.21 | 0.26 to 0.27 |

## In the simulator

At `fe6bfa4`, seeds 100000 to 119999 passed in the mixed-fault and one-fault scenarios, and 1,200 of them in each other
seeded scenario.

## The drill

At `d68b01c` the system kept every promise in the drill, over **69 million quotes and 1,573 results**, and skipped
no version. That is one run with TLS on six virtual machines of four cores, whose traffic goes through
tunnels. All of them also lost power at once, first with three gateways and then with five. A result
took about 1.0 s, most of it the slowest line's lag. It took at most 1.14 s after a single fault or a
change of settings, and 1.57 s when a line had to be given up.
