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

## Left open

At stress about 65 ms pass between the seal and the judge's graph, of which correlating is 16 and the
judge's own apply 14. The rest is presumably the commit and 80 KB to each of 67 followers. We did not
measure it. Once, during stress's burst of history, `status` found no ready leader for a moment; the
machines were gone before we read their logs.
