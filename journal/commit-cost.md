**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# What a commit costs, and how few will do

Current figures are in [their own page](figures/log.md). These are from a 32-core AMD EPYC (Zen 5) VM, on 15 cores that ran
nothing else while the other 17 compiled. Runs of one binary differ by a fifth, so compare within a row. Three gateways ran alone, over TLS
on loopback, with their logs on one ext4 disk.

## The problem

At `desk`, three gateways of 0.4.0 used 1.04 cores and woke 13,000 times a second, for quotes whose own work needs under 0.1. Nearly
all of it is paid for each commit, and there were about 550 a second. On this VM a sleep and its wake-up cost 60 to 90 µs of processor time, counting
the cold caches that follow. The system calls that we first suspected are small beside that: all `recv`s, with their empty ones, were 2.5% of the profile, and
arming timers 0.3%. So the work was to count wake-ups.

A commit woke the leader for the batch, for its own sync and for each follower's answer, and each follower for the entries and for its sync.
Each writer slept five times: for work, and for data, extent, inode and flush. Beats added 200 rounds a second, whether or not entries flowed.

## The disk

One thread, 5 KB a sync, the ways taken in turn:

| | Processor, µs | p50 / p99, µs | Sleeps |
|---|--:|--:|--:|
| Append, `fdatasync` | 205 | 540 / 1,990 | 5 |
| **Overwrite zeroes** | 112 | 265 / 830 | 3 |
| Append with `O_DIRECT` | 149 | 361 / 700 | 4 |
| `fallocate`, then `O_DIRECT` | 106 | 270 / 650 | 3 |
| Overwrite with `O_DIRECT`, with or without `O_DSYNC` | 91 | 249 / 460 | 3 |

`O_DIRECT` would save another fifth, and three quarters at 2 MB a sync. But it needs aligned blocks, some file systems refuse it, and every reader
of recent steps would go to the disk. We took the zeroes. They double the bytes written, so only batches under 96 KiB get them, and a
backfill appends as before. Recovery already stopped at the first bad block and cut the file there, so the format is unchanged.

An earlier prototype with zeroes had shown no gain in latency, behind a path of 30 ms. The gain is 0.3 ms here.

The first version added zeroes when a batch met their end. At `stress` a seal and its result take a fifth of the 512 KiB, so by arithmetic one close in five
would have paid for the longest kind of sync. Now ordinary batches add them early, and never in the eight batches after a marked entry.

## Batches

| Option | |
|---|---|
| The leader lingers 5 ms (a prototype) | 1.14 cores to 0.78, but acknowledgements came 3 ms later, and the producer's packets still woke it. |
| **The client spaces its batches 3 ms apart** | Chosen. It saves the packets too. The time runs from the last batch, not from the first quote, so a quote after a pause leaves at once. |
| **The log spaces its batches 2 ms apart** | Chosen as well, for many lines and for other people's producers. It is shorter, so that one line is not held twice. With 0.4.0's producer, at 1 ms, it alone gave 0.70 cores. |

A producer that waits for each receipt now gets at most 500 a second. We accepted that.

A longer linger would delay the close of a line that has no heartbeats, since the leader waits for a quote from 5 ms after the window's end. So the client hurries from
each whole second until it has sent such a quote. It does not if a heartbeat has closed the window: the small batches would only get in the result's way.

A seal or result is shipped and handed to the writer inside `append()`, with whatever was held. A link writes a frame as it is sent. Before, the second frame waited for the first one's
completion handler, behind all else that was ready. After eight writes in a turn, the rest share one, so a flood of small frames costs what it did.

Entries now do for beats, but only while a majority answers promptly. Skipping a beat whenever entries had been sent would have been wrong twice. Entries are answered after their sync, so a
slow disk would make the leader think itself deaf. And a skipped beat can leave 10 ms of silence, against a patience of 15. So the next beat is moved, and not skipped.

| | Cores | Wake-ups a second | Acknowledged, p50 / p99 ms |
|---|--:|--:|--:|
| `desk`, 0.4.0 | 1.04 | 13,400 | 3.4 / 6.4 |
| With these changes, and [cheaper quotes](quote-cost.md) | 0.65 | 7,100 | 4.1 / 6.0 |
| `stress`, before | 2.28 | 19,400 | 4.8 / 7.0 |
| With both | 1.16 | 7,500 | 5.6 / 8.9 |

**The targets of 0.35 and 0.6 are missed.** What is left is 330 commits of 18 wake-ups each, and 1,000 timers. The three writers alone take 0.24 cores. None of these was built:

| Idea | Would save, estimated | Why not |
|---|--:|---|
| The leader syncs its own copy only when a follower is slow | 15% | A commit then waits for the slower follower, and a seal's sync carries more. |
| The third replica gets entries every 10 ms | 19% | It hides no slow sync, and cannot be elected at once. |
| Asynchronous `O_DIRECT` writes from the loop | 35% | As above. A kernel thread then does the flush, so part of the saving is only in the accounts. |
| Timers on a common grid | 3% | Too little. |
| 5 ms between batches | 35% | Another millisecond on every acknowledgement. |

## Links on threads stay

We hoped to delete them. But offered 50 million quotes a second, a leader with every link on its loop took 11.8 million, and sockets, TLS and
parsing were 55% of that loop. Offered 40 million, with threads, it took 23.3 million where 0.4.0 took 18.1, and the loop was again the limit. Cheaper booking then made that 28.3.

The harm was that [links never moved back](one-log-rate.md). Any backfill put two more wake-ups into each crossing of every later result. We first raised
the threshold from 32 MB/s to 256. That was a mistake: one loop saturates at about 240, so it got its threads late, and took 15.8 million. Now the threshold is 100, and links come home
under 75. A move cancels the wait for room as well as the read, so it always ends within a few turns, and the returning link takes along the messages that were parsed ahead.

On disk, three replicas of the log alone wrote 394 MB/s each, which is 75% of what three `dd`s with `dsync` wrote at once.

## Failover, traced

The leader's machine was paused between 10 ms before a close and 11 after it. Milliseconds:

| | `desk`, 5 strikes | `stress`, 7 strikes |
|---|--:|--:|
| Silence until a leader is elected, of which patience is all but 3 to 5 | 22-27 | 25-60 |
| Its first commit | 1-2 | 1-7 |
| The producer defines its symbols and resends, until the seal | 3-4 | 12-19 |
| The seal to a spare judge's proposal | 7-8 | 16-50 |
| **Close to screen** | **32-41** | **53-131** |

We expected the sealer's wait or the proposals' patience to show, and neither did: a new leader logs the proposal that it holds within 2 ms. At `stress` the patience is long, probably because
it remembers the backfill's gaps for 30 s. Strikes 3 s apart took 167 to 195 ms in six cases of ten. A new leader's first second counts as a surge, so its trial
lasts 3 s or more, and not 2. We left that, since a shorter trial deposes leaders that are merely busy.

We did not change the patience. Forty thousand instruments of `busy` ran for 93 s on three machines of 4 cores. The one needless election came during the backfill, after 170 ms of
silence whose cause we did not find. None came in the 85 s that followed, with their surges, though one generator cannot reach those surges' full rate.

**An idle site** was the slow case among sites. Each version waits for every site's word, but a log without entries has the whole election timeout. Simulated, cutting off its
leader added 147 ms. A site's leader now stays alert while it sends pulses, which costs an idle site its beats, and sends one as soon as it leads. Over 40 seeds one leader adds 24 ms at most, and all three logs' at once 47.

## The clients

Protocol Buffers' varint writer was a third of the C++ client's thread, which took about 90 ns a quote on the crowded machine. It now uses the writer that steps use, and one line sent 11.7 million a second with that thread 60% busy. In `gen`, the generator costs twice what the client does.

In Python, `Message(feed=FeedMessage(batch=batch))` took 210 ns a quote, since a constructor copies value by value, and `CopyFrom` does not. That is only an eighth of the whole: `send_many` went from 0.50-0.59 million a second to 0.53-0.65, and in calls of 100 from 0.33 to 0.49.
Converting a column of floats without a call for each would save 36 ns a price of 85. As [before](python-columns.md), that is too little for a second copy of the rules.
