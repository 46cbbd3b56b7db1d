# Following the bottleneck on real machines

## The problem

One machine met the desk target at the first complete version: p99 62 ms over ten minutes. Nothing on
one machine could say whether 64 would, since there the network is free and all clocks agree.

## What each run showed

All on 64 four-core virtual machines, with TLS and the default plan. Times are after the window's close.

| Run | Seen | Cause | Done |
|---|---|---|---|
| desk, first | p99 85 ms, but sealed only at 24 ms | The producer's clock was 19 ms behind, and its heartbeat closes the window. | Clocks are set before each run. In production this is what NTP is for: a producer's clock error goes straight into the latency. |
| desk, first | 293 of 500 searchers heard | Each counted its 15 ms from its own first slice, with twelve on four cores. | Deadlines count from the root relay ([farm.md](farm.md)). Then 500 of 500, and p99 54 ms on `busy`. |
| stress, first | 0 to 2 of 128 heard, yet p99 297 ms to 200 screens | Applying the flips outlasted the whole deadline. The judge alone made results that looked fine. | Deadlines stretch with the graph, and applying is faster ([upper-tiers.md](upper-tiers.md)). |
| market and stress, first | p99 392 and 852 ms, with results decided at 91 and 162 | One machine played all the screens, and took 30 MB or more a second through one tunnel. | Ten machines of screens: 115 and 292 ms with no change to the publishers. |
| stress, second | Seals up to 690 ms late | The leader's loop used 1,019 ms a second, sending 85 MB/s to four followers. | Packing moved to a lane, and the second unpacking went ([log.md](log.md)). With that and three lines instead of one, seals had a p99 of 14 ms. |

The same binary then ran on 999 one-core machines with no change: p99 152 ms, 938 of 978 searchers heard,
and the busiest node of each role sending at most a tenth more than on 64. A live run of `hard` with all 978 was lost,
because we stopped that cluster on a timer before the benchmark had read its log.

## Wrong guesses

We expected to shard the log for 3 M quotes a second. One log does it, at 5 bytes a quote, with the
leader's loop as the limit and not much to spare: receipts have a p99 of 45 ms there.

We took the first market run for a publisher problem and considered compressing each result once for all
screens. The stage times in each result showed that the delay came after the decision, and moving the
screens showed that it was the load tool's machine.

Latency alone would have hidden the worst finding. At stress the farm contributed nothing and every
latency was on target; only the count of searchers heard, which each result carries, gave it away.

## Measuring it all again

The runs at `649b1d3` and `a3e5a87` were faster than those at `eef6873`: `desk` on 64 went from a p99 of 89 ms to 51 and 56.
**We claim none of that for the code**, which had no speed work on this path in between. Clocks used to be set once and
drifted by about 5 ms in a run; now they are set every 15 s. The rest is probably the hosts. Only the
alternating runs against the baseline compare code with code, and even they move with the seed and the
day: three sets gave 10 to 15%, 9 to 15% and 18 to 20% less latency.

**We blamed the load tool for stalls, and were at best half right.** The first hour had eight versions of 0.5 to 1.1 s, each
on about 50 screens, which was one thread's share. The tool did write its record from those threads. With a stalling file
its p99 was 1,661 ms, and 49 once the writing had a thread of its own. But the next hour had five slow versions all the same. Four
of them struck the same number, 54, of one publisher's 100 connections, and all but one had been written at about 35 ms. In a `stress` run
two of three feed lines from one machine stalled together while the third went on, and the kernels counted TCP timeouts.
A fixed share of the flows between two machines suggests one of the parallel links in their tunnel. We ran UDP echoes beside two
later runs to prove it, and neither they nor the results stalled, so it remains an inference.

That made one `market` run miss: a feed stall delayed one version of 100 on every screen, a second stall hit one machine of
screens, and its p99 was 787 ms. With 100 windows the p99 is the second worst. We ran 400 more and got 111 ms, and report both.
A producer has one connection, so nothing in the design hides such a stall; sending to two gateways at once would.

In the hour, processor use rose from 0.9 to 1.2 cores and fell back to 1.1. That looked like growth with the log. But it
was mostly one machine, where the gateway, judge and publisher slowed together, while the other two gateways stayed level.

The 999 machines were not run again: it costs about 300 core-hours, more than was safely left.

## Left open

At stress 48 ms pass between the seal and the judge's graph, of which correlating is 16 and the
judge's own apply 14. The rest is presumably the commit and 80 KB to each of 67 followers. We did not
measure it.

Stress's burst of history, 36 M quotes in about 10 s, moves the lead three or four times, since whoever leads is then slow.
That is why `status` once found no ready leader. It costs only time, before the first live window.
