# Results as edits

Session 3.

**The problem.** On 15 machines, [the way from a judge's offer to a publisher](where-the-time-goes.md) took 40 of the median's 64 ms with 1,000 list views, and 110 of 135 with 4,000.
The machines' network path takes about a core for a few hundred MB/s, and the leader sends every result four times.

## The count

`bench_lists --views 300 --settling 100` gave results over the `desk` market. **A result had 1,728 bytes,** and not the 900 that the gateways' benchmark had assumed.

| Part | Bytes | Of those, in fields that the result before did not have |
|---|--:|--:|
| Groups' figures: correlation, return, move | 194 | 178 |
| Trends of the groups, nearly all of it sampled keys | 280 | 124 |
| Watched groups, with their samples and labels | 663 | 170 |
| Counters for events | 177 | A few numbers of each 13 |
| Members | 176 | A few |
| The rest: ids, lapsed groups, settings, digest | 238 | 30 |

So a close at 4,000 views was 6.9 MB in the log and 28 MB out of the leader, which is 110 ms at 250 MB/s. That is the whole delay.
**The floor** is about 300 bytes: 169 of floating-point numbers that are new each second, the digest, and the keys and members that change.

## Options

| Encoding | Bytes | µs to make; to read |
|---|--:|--:|
| Whole | 1,709 | |
| Each deflated by itself | 1,244 | |
| **zstd level 1, with the result before as its dictionary** | **435** | 11; 1.8 |
| The same at level 3; at level 9 | 428; 411 | 13; 56 |
| Our own copies and literals, which prefer the same alignment | 369 to 389 | 10 to 13; not built |
| An edit field by field | Not built. Each new field would have to be added to it. | |
| Evidence in a second record, later | Not built. The bytes stay, and a judge that takes over needs both. | |

Our own coder would save 12% of the edits, which is not worth a format. zstd knows nothing of results, so new fields cost only what changes in them.

**History must not need the whole past,** so a view's first result in each run of 8 seconds is whole. That makes the mean 594 bytes, and runs of 16 s would make it 515.
A lookup reads four and a half seconds of its stream in the mean, at a third of the bytes. Runs go by the clock and the view's name, so a reader knows where to start without an index,
a slow step has no edits at all, and retention takes at most 7 s more than it did.

**A wrong base must cost time only.** Each result has a hash of its bytes. The leader takes an edit only if it names the last result's, and every reader checks what it gets.
A follower that lacks the base reads the result from the log, and a judge's third offer is whole. Gateways keep a view's run as they got it, and make it whole only for a newcomer.
A leader that has just started has no bases to give, so it asks for whole results during its first 8 s.

## Figures

`bench/end_to_end/gateways.py` ran five gateways with TLS under 3 million quotes a second, with filler of 1,700 bytes of which 400 are new. `tc` limited what each gateway sends to 2 Gbit/s, and each sync slept for 4 ms.
This kernel has no `netem`, so there was no distance. Others compiled meanwhile. Each figure is one run of 10 closes. **The first row is close to the real machines' figures,** which is why I trust the rig.

| Offer to publisher, p50 / p99 ms | 1,000 views | 4,000 views |
|---|--:|--:|
| Whole results | 35 / 46 | 132 / 271, without 30% that missed their turn |
| Edits | 14 / 20 | 68 / 140 |
| And the leader is no source (below) | | 36 / 124 |
| And [entries are passed on](entries-passed-on.md) | | 36 / 60 |

With no limit on the way out, edits gained nothing that showed: 23 / 47 whole, and 24 / 64 in a run with a change of leader. A whole cluster on 16 cores is bound by its judges, and gave 48 / 83 against 44 / 71 before, with a profiler and other changes in the newer run.

## The leader as a source

At 4,000 views the leader sent 20 MB/s more than the log needs. Followers hear of a commit behind the queued entries, so they were over 40 ms behind the leader, and publishers turned to the leader, which made the queue longer.
A follower that is only behind now still comes before the leader. One that has come no further at all does not.

## Covering what is logged

A view's second judge covered it unless it had heard the commit, so a slow commit made more work: 5,913 offers for 4,000 views. The leader now tells the judges every 4 ms which results it has taken.
That is only a hint. If the result is still unheard when the leader changes or the next step comes, the view is covered after all. In the simulator, with commits unheard for 200 ms, none of 12 views is covered where all were.

## Making views

1,000 views took 70 s on the machines. That was the benchmark's one caller, with a TLS handshake and a commit for each, but more callers would not have helped:
each change was conditional on all views, and its publisher parsed all of them again. Now a publisher reads only the views that have changed, and the leader checks the limits again and lifts the condition.
With eight callers on one machine, 1,000 views took 4.6 s against 7.5. It has no distance, so few changes conflicted there before.

## On 15 machines

One run had edits and the word to the judges, but neither carriers nor the new choice of sources. It had 4,000 views over 100,000 instruments, on machines without AVX-512 whose cores the correlators filled, so it is not the last session's load.

| A result, median ms | Offers | Offered | Logged | Committed | Written |
|---|--:|--:|--:|--:|--:|
| Before, at 40,000 instruments | 5,913 | 26 | 49 | 141 | 136 |
| With edits, at 100,000 | 4,094 | 34 | 50 | 87 | 118 |

The 4,000 views were made in 33 s. Receipts had a p99 of 116 ms, against a goal of 40. **The leader's loop is what gives out next:** it worked 85 ms of the 110 after the step.
Its profile is flat, with no function over 5 ms. By their names, about 20 ms are quotes, 10 the waking of threads, and most of the rest results: four parses, five lookups and the copies of each.
So no local change will halve it, and its work still grows with all views. Quotes' intake or the relay of results would have to move to another thread.

## What did not help

I let quotes gather for 3 ms while a commit was under way, not having seen that [this had been tried](gateways-threads.md). It failed again: a fifth fewer messages, the leader's loop from 475 to 465 ms a second, and 1.5 ms more for everything.
That loop still spends 55 ns on a quote, and more than that on waking other threads. In this rig it is half idle.
