# The last runs of 0.8.0 on 15 machines

Session 4. The developer was a model.

**The questions,** written before any machine was borrowed.

1. The leader's loop now does less for reads, trades and checkpoints. On one machine that saves processor time. Does it shorten the commit where five gateways are 3 ms apart, and do the seals at whole tens of seconds still come late?
2. What does the release measure against each goal of the firm and of the broker, with a slow machine, a lost machine, a lost zone and a crash?

One machine cannot answer either: the broker needs 73 cores, and the commit's time depends on the network between machines.

## The answers

**The firm's p99 fell from 287 to 158 ms, and its goals for a slow machine, a lost zone and alerts in a failover are met. Its calm goal of 90 is not.**
**The broker's median fell from 156 to about 120, and its crash from 13 s to 2. It misses nearly every goal of time, and its long run stalled for 50 s.**

Each run was made once, on other hosts, which stole 11 to 15 of the 120 cores in a sample of 5 s. So no difference is proven to come from a change.
The method is that of [the firm](firm-on-machines.md#method) and [the broker](broker-on-machines.md). Times are ms from the close, as p50 / p99 / worst.
A machine or zone was cut off for 10 to 18 s, and each span includes its return. A slow machine was stopped for a quarter of the time.

## Half way: `9668ebda`

This build had the leader's and the correlators' savings and screens that stay, but not the work on alerts or hand-overs. No list result was recomputed: we stopped the cluster under that check.

| Span | Windows | Firm, seed 9101 | Windows | Broker, seed 9103 |
|---|--:|--:|--:|--:|
| Calm | 150 | 50 / 137 / 260 | 75 | 107 / 414 / 639 |
| The leader's machine is slow | 31 | 53 / 580 / 646 | | |
| One with a judge and a publisher is | 31 | 52 / 129 / 167 | | |
| Such a machine is cut off | 34 | 47 / 119 / 144 | 34 | 126 / 435 / 603 |
| The leader's zone is | 41 | 48 / 166 / 283 | | |
| A crash enters | 16 | 52 / 191 / 280 | 16 | 167 / 805 / 1547 |

From logged to committed, a list's result took 12 ms at the firm and 39 at the broker, where it had taken 53. No seal was late by the tens of seconds, so that lead came to nothing.
The slow leader's 580 was a hand-over that failed, [probably for this reason](bugs/invitation-overtakes-entries.md). The broker's p99 was two versions around a hand-over to a machine that was itself slow, so the bar for handing over was raised.

## The release: `d3e8a863`

| Span | Windows | Firm, seed 9207 | Broker, seed 9211 |
|---|--:|--:|--:|
| Calm | 600 | 57 / 158 / 527 | 127 / 9916 / never |
| The slowest view's p99 in it | | 201 | 10415 |
| The leader's machine is slow | 31 | 86 / 186 / 326 | 144 / 1559 / 1660 |
| One with a judge and a publisher is | 31 | 79 / 163 / 257 | 138 / 335 / 595 |
| Such a machine is cut off | 39 | 76 / 144 / 214 | 134 / 650 / 725 |
| The leader's zone is | 45 | 69 / 222 / 304 | 155 / 2507 / 2794 |
| The same, with another zone 70 ms away | 55 | 87 / 680 / 760 | 252 / 5647 / never |
| A crash enters | 18 | 82 / 278 / 390 | 156 / 1026 / 1984 |
| In the crash, a machine is cut off | 27 | 166 / 629 / 733 | 237 / 2137 / 3154 |
| An alert at its webhook: calm | | 159 / 627 / 668 | 504 / 11823 / 11961 |
| The worst alert: a machine, a zone, a zone with one far | | 520, 1556, 2977 | 4569, 6239, 10519 |
| The worst alert as the crash enters | | 647, of 1,665 | 8343, of 36,460 |
| An acknowledgement, over the whole run | | 16 / 207 / 746 | 24 / 9017 / 10484 |
| Cores; GB | | 28; 39 | 54; 104 |

No two screens had different groups. The firm skipped no version. The broker's screens missed 2,060 results of the whole market as the stall ended, and 3,306 of lists with the far zone, of 17 million in all.
The second implementation recomputed seven list results of each run, and a replay gave two of the firm's digests again. The broker's whole market was not replayed.

The broker's rules took 171 s to load, so they were all there only for the calm's last 480 windows. One change of a view got 429.

### The broker's stall

| Part of the calm | Windows | |
|---|--:|--:|
| While the rules were loaded | 120 | 124 / 951 / 1218 |
| Before the stall | 288 | 121 / 559 / 1058 |
| The stall | 53 | 7098 / 10502 / never |
| After it | 139 | 121 / 354 / 656 |

Every screen fell behind by up to 10.5 s, and caught up by 0.6 s a second. Results were marked late. **The cause is not known.** The time was lost before the seal: on one machine of screens, the seal's p99 was 9,374 ms and the arrival's 9,500.
Acknowledgements were as late, the leader did not change, and no change of a view took over 5.5 s. So the log went on committing, and quotes reached it late.
That fits a starved generator, whose machine also played the desks. It also fits a leader that could not take quotes fast enough. We recorded neither machine's load then, and there was no time for another run.
A further run should give the generator its own machine, and record stolen time throughout.

### What limits the firm

In 60 calm windows, a list's median result was chosen at 12 ms, logged at 21, committed at 46 and written to its screens at 55. The commit took 25 ms here and 12 half way; this time two gateways' hosts stole three cores or more of each.
Half way, several of the worst windows had an ordinary median and a p99 near 190: one judge or publisher had stood still. A slow node is found over seconds, so a single stall still reaches its views and screens.
