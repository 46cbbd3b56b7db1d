# Screens first

The bug round of 0.9.0. The developer was a model.

**The problem.** At the broker's load on 15 machines, release 0.8.0 chose a list's median result at 34 ms, logged it at 57, committed it at 106 and wrote it at 124. The last judge was done at 88.
The goal is a p99 of 150. This entry has the path of those results, apart from the log's own time and the seal's.

## A close's bytes

`bench_lists`, with the desks' sizes, gave results that had settled for 130 versions. The broker's market has fewer groups in a list than `desk`, on which [edits](results-as-edits.md) were measured.

| Bytes of a result | Whole | An edit | Stored, in the mean | Its head, with a name of 26 letters |
|---|--:|--:|--:|--:|
| `world` | 870 | 288 | 361 | About 50 |
| `desk` | 1,300 | 334 | 455 | |

The rest of this table is arithmetic. A step is taken as 2 bytes for each of 100,000 instruments.

| Hop, at 4,000 views | Copies | MB in 0.8.0 | MB before the last screen, now |
|---|---|--:|--:|
| The step, ahead to the judges | 13, and now 10 | 2.7 | 2.1 |
| Offers to the leader | 1, and 5.5 after an election | 1.7 | 1.7 |
| The word on what is logged | 10 of 8 bytes a view | 0.3 | 0.3 |
| The log, to four followers | 4 | 6.6 | 6.6, of which followers carry half |
| Followers to publishers | 2 homes from 2 sources | 6.6 | 6.6 |
| Followers to judges and rules | 3 from 2 sources | 9.9 | **0** |
| Publishers to screens | 40,000 messages of 1,080 bytes | 43 | 43 |

**So the largest hop inside the cluster served no screen.** We had expected the stored result to be the prize.

| A smaller stored result | Estimated | |
|---|--:|---|
| An edit field by field, which knows that counters rise | 17% fewer bytes | Not built. The floats and the digest are new each second, and are a third of an edit. |
| That, with figures rounded and whole results compressed | 28% | Not built. It changes answers, for about 4 ms of the leader's link. |
| Runs of 16 s | 9% | A lost entry would take twice as many results. |
| The evidence for events in a later record | About half, on the path | Not built. A judge that takes over needs both, and the leader would handle twice the records. |

Nothing stored has changed.

## The rig

Two machines were played on four cores each, with a judge of lists and a publisher: 600 views of 100,000 instruments, 2,850 screens on two links with TLS, and 3,000 rules. Three gateways, the generator and the screens shared four more cores.
Builds took turns in one cluster, for 11 windows each. **Its runs differ by 10 ms and more,** so most changes are given by a profile or a count.

Such a machine is full from the step until the last result: judge 150 ms, screens' threads 105, rules 28 and the two main threads 24, which is 77 ms of four cores. So only less work, or later work, moves its p99.

## What changed

| Change | By itself |
|---|---|
| Below an unproven rank there is only local search | `bench_lists` on `stress`, 300 views: 121 to 96 ms after the close, and the slowest view 6.4 to 3.8. On `desk` 80 to 73, and in its crash no change. |
| The costliest views start so that all threads end together, by measured costs | Only modelled: with 8 threads and costs with a heavy tail, the last ends over 10% sooner. With the row above, the rig's last result was chosen at 78 and 68 ms, for 80 and 87. |
| A judge with no views takes no steps ahead | Three copies of 13 |
| An offer is repeated only if the leader has read past it | In the simulator, 12 offers for 12 views while commits are unheard for 750 ms, and 96 with the old period |
| A new leader is offered views on standby 30 ms later | There too, 12 offers for 24 |
| Stored results are read in place | `gateways.py`, a loop's own code for 4,000 results: the leader's 24.3 to 22.6 ms, and a follower's 14.5 to 12.3. That is about the noise. |
| Offers are logged from their bytes, through one warm object. The placer's tally, and the relay of a gateway that is nobody's source, wait. | The leader's 23.9 and 20.4 at the session's start, and 18.1 and 19.1 now. These include the relay's work that waits. |
| **Judges and rules get their copies last** | In the first 70 ms, the rules' thread works 8 ms for 22, and the judge's main thread 7 for 12. With the next two rows, the screens' p50 / p99 was 42 / 89 and 36 / 86, for 47 / 101 and 44 / 93. The rig cannot show the links' part. |
| A screens' thread passes over a view that another is encoding | Each had waited 6 ms a close, in 12 waits, probably for a holder of the lock that had lost its core. The waits were not counted again. |
| A result's names are prefetched | Unpacking takes 0.7 to 0.9 ms of a close's 80, for 2.2 to 3.6. |

All of it together, on a new seed and while CI ran on the same cores, gave a p99 of 132, 90 and 119, in turn with 204, 248 and 152 for the session's start. Only judges and publishers changed between those.

**The search.** Below an unproven rank, 2,078 of 3,382 proofs failed, and all took 759 ms where the local search took 571. Without them the groups have 99.96% of the members that a search 100 times as long finds, as before (99.95), and the same 95.5% are proven.
The worst single result of 2,400 had 96.5% for 97.1. Trying the first rank's proof only every fourth version, while it fails, gave 86 ms and 3.1, but lost 0.6 points of proofs, and was not kept.

**Who waits.** A caller says that it can, and a gateway then keeps its frames until every view has the newest version, or for results of the first 150 ms. History and backlogs are never held.
It keeps the word on its progress too, or the caller would take its two sources to be behind the other three. A judge used to cover once it had heard its own commits, so it now also goes by the leader's word, after 20 ms.
**The cost:** an alert on a list view comes after the close's last result, and not after its own.

A shifted seed also showed that [an overload could hide itself](bugs/moves-hide-late-lists.md).

## Tried, or weighed, and left

| | |
|---|---|
| A screens' thread for each core, not for every other | On four cores, p99 was 88 and 90 with four threads, and 90 and 87 with two. The writes end sooner and the judge later. |
| Spare connections served later, or by threads of a low priority | Not built. They are two fifths of the writing, but on hosts that stall, a spare's time is the p99. |
| Followers send the step ahead | Not built. At most 4 ms by the bytes, for a hook on entries that are not committed. |
| Spreading queries for pasts over the gateways | Written and dropped. After an outage two gateways' reading threads were full for 28 s while three were idle, but [those queries are now avoided](after-an-outage.md). |

**Wrong guess.** This machine has 260 MB of cache, in which a gateway's tables stay warm, so the leader's work for a result seemed not to matter. On the real machines it logged in lumps 12 to 16 ms apart, and the first result took 27 ms from its offer to the leader's commit.

## What stands in the way

- **The judges' profile is flat.** Of 120 ms, the pass over the pairs has 11, robust lists' changed caps 10, allocation 10 and all searching about 22. The first three wait for memory.
- **A link costs 30 µs,** of which the kernel has 12 and OpenSSL 5. Encoding takes 55 µs for each view, with no function over 4%. The 20,000 first links are then about 30 ms of each publisher's four threads.
- **Rules on books** still start with the step, and had 55 to 90 ms of one core in the first 120 on the real machines.
