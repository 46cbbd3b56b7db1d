# A thousand list views, after the close

**The problem.** With 1,000 views and 2,000 screens on one machine of 32 cores, p99 from close to screen was 117 ms, and the goal is 72.
[The earlier entry](serving-lists.md) blamed scheduling.

**Method.** `experiments/list_probes/probes.patch` counts when each result passes each point, and adds switches that change at every close, so
that variants alternate in one running cluster. Each run had two to four closes for each variant, on 32 EPYC cores with AVX2. The machine's host has other
tenants: one whole series was a third slower than the rest, and its latencies are left out. So only figures in one row compare, and 4 ms is noise.

## Where the time goes

| Ms after the close, at first | Computed | Offered | Logged | Committed | At the publisher | Shown |
|---|--:|--:|--:|--:|--:|--:|
| Half of the results | 9 | 12 | 16 | 33 | 52 | 56 |
| 99% of them | 56 | 61 | 66 | 69 | 93 | 92 |

| Processor ms, from 30 ms before the close to 140 after | |
|---|--:|
| Judges' lists: figures and trends 250, exact search 226, graph 142, ranking 102, packing 57, local search 55, digest 38 | 1,000 |
| The played screens | 306 |
| The whole market: searchers 248, judges 75, correlators 40 | 363 |
| Publishers: writes 166, encoding 110, the node's own thread 72 | 348 |
| Gateways' own threads and their disks', with the quotes | 218 |
| All | 2,350 |

**The roofline.** That is 73 ms of all 32 cores, so no order of the work could meet the goal. There are two more bounds. A result needs about 15 ms from its
judge to a screen when nothing queues. And each publisher's own thread runs for 35 ms, waits 22 for a core, and waits for its crew at each batch.
That thread is now the limit: the last results are committed at 60 ms, and it needs 20 more.

## What was tried

Each line gives p99 in ms without the change and with it, run by run.

| Change | Without | With | Kept |
|---|---|---|---|
| The correlators hold back for 50 µs more for each list view, and the searchers with them | 88, 84, 90 | 81, 79, 87 | Yes. The whole market's graph comes that much later, up to 90 ms. Its groups do not. |
| Batches of 256 results at the publisher, not 64 | 87, 90, 90, 77, 82, 76 | 83, 77, 77, 75, 91, 74 | Yes |
| Eight threads encode, each on its own cores | The same | 79, 75, 80, 75, 79, 79 | The eight, unconfined |
| Eight, unconfined, with batches of 64 | 86, 77, 79 | 87, 75, 80 | With batches of 256 they were not timed apart. |
| Four, each on its own cores | 87, 90, 90, 77, 82, 76 | 84, 87, 87, 87, 97, 75 | No |
| Judges' threads on their own cores | The same | 92, 87, 85, 77, 84, 82 | No |
| The costliest fifth of the views in descending order | 87, 98, 92 | 99, 90, 85 | No |
| All in descending order | The same | 100, 120, 96 | No |
| Twelve threads for each judge, not 16 | The same | 89, 106, 88 | No |
| Judges' threads yield after each view | The same | 94, 119, 89 | No |
| They are in the idle class | The same | 89, 103, 96 | No |
| They have a niceness of 10 | The same | 94, 124, 88 | Only large views', at 6, for the sake of the others |
| Batches each millisecond, and no exact search below an unproven first group | 85, 80, 81 | 86, 77, 79 | No |
| mimalloc 2.0 | 87, 98, 92 | 70, 83, 77 | No |
| jemalloc 5.3 | 88, 84, 90 | 75, and 81 with huge pages | No |
| glibc with `M_TOP_PAD` at 64 MB | 87, 90, 82 | 90, 77, 76 | No |

**Another allocator is the largest gain that is left.** But the roles' use of memory in a crash rests on glibc's thresholds and `malloc_trim`, and there was no time to
measure that again. On 15 machines mimalloc gained nothing visible.

These cut work, and were all kept. They were timed together, but each is on threads of its own. The figure is those threads' processor time, taken relative to the
generator's in the same run, since the two series had different hosts. So it is rough.

| Change | Less time |
|---|--:|
| The engine skips a rank that a proven one bounds, crossings of nested cliques, stretches too quiet to rest on, and aligning short sets. `bench_lists`, side by side: 375 to 343 ms, with the same sizes of groups. | 8% |
| A gateway shares each result among its callers, and judges offer only to the leader | 15% |
| Followers reuse their messages' memory, and fields are encoded on the stack | 9% |
| The played screens parsed each head twice more for their statistics. This was the benchmark's own cost, and is no gain for users. | 18% |

Leaving out `Hindsight::gather` where a result has no samples would save 2% more, but changed results: a place's loudness depends on who holds the slots when it is first read.

## Outcome

One machine of 32 EPYC cores with AVX2 runs the cluster, the `desk` market with fat tails, 1,000 views (103 million pairs, 30 changes a minute) and 2,000 screens
on two connections each, without TLS. There were three runs, with seeds 1 to 3 and 14 windows for each phase. In the third, the virtual cores waited 113 s for their host, against 2 and 15 s.

    python3 bench/end_to_end/firm.py --gen='--tails 4' --seed N --seconds 14 --warm-up 3 --slack 16 --reference 5 --phases bare calm neighbour judge crash

| Ms from close to screen | p50 | p99 | Worst | All nodes' cores |
|---|---|---|---|---|
| No list views | 14, 14, 15 | 21, 21, 29 | 25, 25, 34 | 2.3, 2.4, 2.6 |
| Calm | 45, 49, 71 | **74, 68, 137** | 81, 75, 157 | 4.8, 4.6, 5.6 |
| Beside a view of all 4,000 symbols, neutral and robust, at a threshold of 0.0001 | 49, 51, 57 | 77, 72, 110 | 90, 77, 117 | 4.9, 4.8, 5.2 |
| One of two judges is killed, and returns | 46, 59, 75 | 148, 163, 200 | 222, 219, **271** | |
| The market crashes | 57, 57, 75 | 85, 87, 119 | 98, 93, 127 | 5.6, 5.2, 6.0 |

- **Twice the floor is not met.** The earlier goal of 72 ms took the bare path as 26 ms. Between these runs `bench_floor` had a p99 of 21 to 22 ms with one writing thread for each
  publisher, and 10 to 12 with four, as comove has. With 10 ms for the prototype's work, which was not timed again, twice the floor is 63 or 41 ms.
- Timed alternately on seeds 4 to 6, the calm p99 went from 110, 112 and 100 ms before this work to **77, 88 and 75**, and p50 from 66, 71 and 63 to 50, 56 and 49. That includes the cheaper played screens and all other changes of the time.
- The views cost 2.5, 2.2 and 3.0 cores when calm, against a limit of 3, and 2.8 to 3.4 in the crash. The killed judge passed the limit of 250 ms in the third run.
- No version was skipped, late or stale. A new or changed view's first result came within 1.1 s. The second implementation agreed with all 60 sampled results.
- **numpy with igraph, on the first run's own 1,000 views,** timed once: 3.1 s of one core for a version's graphs, and over 175 s for the groups (in twelve processes; 128 searches were
  stopped after a second). comove's judges take 2.0 to 2.5 s for all of it. All 1,000 counts of edges were equal, and so was the size of the first group in all 880 where igraph found one.
  To repeat: `firm.py --dump FOLDER`, then `OPENBLAS_NUM_THREADS=1 bench/lists/independent.py FOLDER --search-every 1`.

## A lost judge, and a far one

A view that moved, or was changed, had a result for the newest version already. So its new judge did nothing until the next close, and then filled all those windows
ahead of covering for others. Now they fill between closes.

On 15 machines, a zone 70 ms away took the near screens' p99 from 105 ms to 200, since a third of the views had their first judge there. A judge now times
the leader's answers to its pulses, and says when it is far. It then counts as slow, and its views move, but only while two other zones have near judges that keep up.
Calling it slow without that condition would put both copies in the leader's zone where all zones are far apart.

## Changes

**Before the next close.** A version has one result, so a changed view cannot have another until the next close, which may be hours away. A version between two steps would
break every client's count of skips. So `/v1/preview` works out the new groups at the publisher, from the tape that it has for groups' details, and the screen shows them
above the last result. They have no ids or events, are not stored, and raise no alerts.

**After an outage.** The wait for a version's drafts ran from when they were made, so it was over when the next step came together with a change that voided one.
Where a view would skip a version, it now runs from when that step comes. A skip remains possible, and is announced, if the change comes over 250 ms later or
moves the view between the small views' worker and the large ones'.
