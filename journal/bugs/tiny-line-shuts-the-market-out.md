# After a long outage, a tiny line shuts the market out

**Found by.** A model that ran the broker's load on 15 machines.

**How it showed.** After two minutes without gateways, the leader read the main line more slowly than its quotes came. A line of 200 quotes a second was timely at once,
so 261 versions were sealed without the market, and 782 million quotes came late.

**Cause.** A line was judged by its lag alone, whoever had caused it. One that did not gain on the clock got 5 s, and one that did got 30 s, however long the outage had been.
Only a push-back or a stall of half a second excused it. A leader that is merely short of time does neither.

**Fix.** `BacklogCredit`. A line earns a second for each second in which its input waits at the leader (`Link::has_unread()`), or in which no line at all is heard.
The credit falls by a third of a second each second otherwise, and never stays above the line's lag. A window waits while the line is within 1.5 s of the clock less its credit.

| A line that | Is sealed without after |
|---|---|
| Is read too slowly, or gains a third of a second each second | Never |
| Dies | 1.5 s, as before |
| Does not gain though it is read, or floods the leader with one time | 5 s, as before |
| Gains less than a third | 30 s, as before |

**Rejected.** Treating waiting input as a push-back, which starts all waits again: one burst in five seconds would then excuse a slow source for good.
Adding the outage's length to the 30 s: that covers only a line that sends at twice its rate, and no overload without an outage.

**Wrong guesses.** We first timed only connections that had the line open. In the simulator a new leader then spent 14 s on batches that were meant for an earlier term, with the `OpenLine`
behind them, and sealed without the line. So it did again when it had been the forwarder. A connection now counts for the last line that it named, in any term.

**Cost.** A leader that can never keep up now gives late, whole results, where it gave timely ones without the market. A site's uplink earns credit only in an outage.

**Tests.** `BusyLeader.ATinyLineDoesNotShutOut...` in the simulator, and `tests/unit/gateway/backlog_test.cpp`, with outages of 20, 120 and 900 s.

## An election doubles the wait for a stalled line

It was a known issue, and has another cause. A new leader gives lines as long again as the outage lasted, and took a lull for an outage until *every* line had come back with nothing to send again.
Each line is now judged by itself: one that comes back before anything was sent again has had no outage. The line that is slow to come gets the half second of any lost connection, and is named.

The test that was expected to fail asked for a seal at 1,780 ms that does not name that line, which comes back only at 2,000. No rule can give that, since idleness is not logged.
It now asks for 1,820 ms and both names. The old rule gives 2,640. On real processes three such windows are now sealed after 1,760 ms.

**Cost.** The old test also had a half that passed: only the stalled line was missing from that version. That is given up. A line that takes over half a second to reach the new leader
is now left out of the version too, which is marked and names it, where the doubled wait had let it in. The bound is also 40 ms looser than the one that the test had hoped for.

One late quote on a thin line is not covered, since it comes from what is learnt of a line's delay. `OneLateQuoteOfAThinLiveLineDelaysNoLaterResult` is expected to fail.
