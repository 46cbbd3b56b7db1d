# The time to commit, at the broker's load

A model did this work, after [pacing the leader's loop](fewer-turns.md).

## The problem

On 15 machines a seal took 25 ms from being logged to being committed, and a list result 49. A round trip took 3 ms and a sync 1 to 4.

**The limit.** Those machines' tunnels carry about 300 MB/s. A seal of 300 KB must leave twice, and be stored, acknowledged and announced: about 9 ms at a follower. A close's 2.4 MB of list results leave twice in 16 ms, so the median one could be committed in about 15.

## The rig

Loopback showed little of it. So each of five gateways got a network namespace, and a small program carried their packets: 1.5 ms each way between zones, and one queue of 300 MB/s into and out of each. With release 0.8.0's way of shipping it gave 43 and 45 ms, with seals that were unusually large.
Temporary marks in the trace timed each entry at each gateway. Medians, in ms from being logged, once followers always passed entries on:

| List results | Received | Stored | Acknowledged at the leader | Told of the commit | Applied |
|---|--:|--:|--:|--:|--:|
| The two carriers | 7, 8 | 9, 10 | 15, 17 | 24, 25 | 26, 29 |
| Their passengers | 12, 13 | 13, 16 | 19, 22 | 25, 26 | 33, 35 |

So the disk, checksums and windows were innocent. Each of the three crossings took 7 ms for 1.5, behind bulk in a queue or behind other work on a loop.

**The rig misled me once.** Its carrier had one thread, which was itself the limit, so changes to the loops showed no gain. Later runs have one for each machine. It shares 12 cores with everything else, and single runs differ by 10%.

## Causes and changes

| Cause | Change | Gain, by itself |
|---|---|---|
| Four copies of the quotes filled a third of the way out before any result came. | Above 8 MiB/s followers always [pass entries on](entries-passed-on.md). | The leader sends 49 MB/s for 80. Results' p99 went from 131 ms to 107; the median did not gain. On machines it sends 57 for over 100. |
| The spacing of shipments held seals and results, and the news of their commit, for up to 2 ms. | It holds neither. | Not measured apart |
| A seal was shipped after the batches that had queued while it was made. | A large urgent entry leaves inside the call that appends it. | 1.8 ms, by the marks |
| A passenger held back a whole append that came early, with the commit that it named. | It takes the commit at once, if its log ends in the leader's term. | Passengers applied 8 ms after being told, and carriers 2 to 4. The gain was not measured apart. |
| The news of a commit waited for the log's next turn, up to two rounds of the loop. | It leaves as the acknowledgement is counted. | 31 to 27 ms at followers, in one pair of runs |
| Each judge's link had a turn in each round. In the machines' traces rounds lasted 12 to 16 ms, in which nothing was shipped and no acknowledgement read. | All list results share one turn of 2 ms. | See below |
| A slice of 256 KB of results held a loop for several ms, twice for each append. | A slice ends after 1 ms. | See below |

The last three matter only where the loops are the limit, and this machine's cores are quicker than those. With 8,000 views to make up for that, from a judge to a publisher, p50 / p99:

| | Six publishers, one thread carrying | Two publishers, 600 MB/s |
|---|--:|--:|
| None of the three | 111 / 327, and 16% skipped | 73 / 115 |
| The news at once | 120 / 287, and 22% skipped | |
| That, and short slices | | 62 / 114 |
| That, and the shared turn | 120 / 252, and 1% skipped | 60 / 105 |
| **All three** | 111 / 235, and 1% skipped | 58 / 107 |

With 4,000 views all three together gained nothing beyond the noise: 58 / 96 and 58 / 94. The short slices have the weakest evidence.

## Passing on stopped when it was most needed

While the leader on machines caught up, `log_passed_on` stood still for three seconds at a time, and it sent 230 to 290 MB/s with its tunnel's thread at 0.8. By the code, overload fed itself in three ways:

- When the link to a carrier backed up, its passenger was sent entries directly. The two were then at different places, and could not be paired. Now whichever of them has room carries, and any two that are abreast are paired.
- A carrier dropped what it was to pass on once 4 MiB waited, and a passenger gave up on it after 40 ms. The bound is now the window, and the patience grows with what has come early.
- Any such loss ended passing on for 3 s. A busy leader now rests only if nothing at all came through. I first applied that to every leader, and a test showed that a broken way then delayed a passenger twice.

Catching up on the rig, before, the leader took 13.1 million quotes a second and sent 277 MB/s, which is 3.7 copies. After, it took 15.6 and sent 179, and the rig's 12 cores were the limit.

I considered holding a passenger back until its carrier had room. Two carriers behind one narrow link would then have slowed the log with no way out.

## Not built

| Option | Why not |
|---|---|
| A link of their own for acknowledgements and news | A tunnel has one queue for all links. |
| Each message goes to one follower, which passes it to three | One copy for two saves the median result about 4 ms, and the second hop costs every commit 2 to 3. It needs a new message. |
| A returning gateway's backlog pauses during a close | With two gateways each about 20 s behind, results took 65 / 156 ms on the rig, for about 52 / 80. A follower that is only slow would fall ever further behind. |

## What stands in the way

Bytes. On the rig a seal is now committed at the leader in 8 ms and at followers in 10, which is near the limit. A list result takes 17 to 19 and 26 to 30.
By count, a carrier sends each close once to its passenger and about twice to its readers, through the queue that its acknowledgements use.

Catching up at 30 million quotes a second needs more cores than the rig had. At 15 million, followers' loops took 0.3 of a core and the busiest link thread 0.22.
