# One log at ten million quotes a second

In 0.3.0 every quote was read, decrypted, parsed, sifted, booked, shipped and booked again on the leader's
one loop, so a log stopped at 3.5 to 8 million a second, by its machines. The same loop made each seal
twice and encoded the checkpoints. The aim was 10 million at 100,000 instruments over TLS, acknowledged
at p99 20 ms, with no new format, and with a small cluster as quick and as quiet as before.
[figures/log.md](figures/log.md) has the current figures.

"Here" is a 32-core AMD EPYC (Zen 5) VM that other jobs kept at a load of 20 to 70, with three gateways on
loopback and their logs in memory (`bench/rate`). Its costs are processor time, inflated by shared caches,
and its latencies mean little. "On machines" is three gateways and two producers of 8 cores each, whose
traffic goes through tunnels with a round trip of 2 ms.

## Two kinds of cost

A profile of 0.3.0 gave the leader's loop 165 ns a quote: 39% kernel, TLS and copies, 21% decoding, 25%
sifting and booking, and 3% sealing. We took that for a ceiling of 6 million. But the loop cost 215 ns a
quote at 4 million a second, and 100 when overloaded. Half of it is paid by the message and the turn, and
shrinks as turns grow longer. So a loop that looks 70% busy is not near its limit, and only an overload
shows the limit. What the tail of the latency follows is the longest turn.

Nanoseconds a quote here, overloaded by eight lines of `world`:

| | 0.3.0 | With links and packing on threads | With booking on a lane too |
|---|--:|--:|--:|
| **The leader's loop** | **100-129** | **53** | **40-46** |
| Its links, on four threads | | 64 | 48-62 |
| Packing | 22-37 (one lane; small batches on the loop) | 55 (up to four lanes) | 46-59 |
| Booking what is committed | | | 8-9 |
| The log's writer | 7-8 | 7 | 6-7 |
| **A follower's loop** | **66-83** | **22** | **14-23** |
| Its link | | 12 | 7 |
| Unpacking | | 50 | 33 |
| Booking | | | 7-8 |

The threads buy rate with cores, and do not save any: a leader's threads together cost about a third more
for each quote than 0.3.0's. Run alternately here at a load of 40 to 55, the log took 16.9 and 14.8 million a
second, and 0.3.0 took 8.2 and 8.1. At a load of 60, when the whole benchmark got only three cores or so, one
pair of runs gave 8.5 against 6.7, and another, at 40,000 instruments, 6.1 against 7.0.

The longest turns of the loop, in milliseconds of processor time here, at 100,000 instruments and 3 million
quotes a second. They were taken between calls of `epoll_wait`, over 8 s.

| | 0.3.0 | Now |
|---|--:|--:|
| The leader makes a seal | 6-8 | 4-7 |
| Any gateway applies it | 5-9 | 2-3 |
| A checkpoint | 12-17 | 2-4 |

## Links on threads, but only busy ones

Three ways were considered.

- **Every link on a thread** is the simplest. But each message then costs two more wake-ups, a batch's
  acknowledgement crosses six, and a laptop's gateway would have threads that it has no use for. At
  4,000 instruments and 300,000 quotes a second here, a leader then took 1,190 ns a quote in all its
  threads. With its links on the loop it took 790 to 905, and 0.3.0 took 800 to 920.
- **Sockets on the loop, and only parsing on lanes,** which the simulator would see. On machines, with the
  lanes but no threads for links, the loop was 96% busy at 10 million and fell seconds behind. Parsing is
  about a third of what the links' threads do, so this might just have kept up, with no slack. We did not build it.
- **Move a link when it is busy,** which we chose. A link waits until no write is under way, cancels its
  read, and hands its socket, TLS state and buffers to a successor on another loop. The code for sockets
  is the same on both sides, and `COMOVE_BUSY_MB_S=0` moves every link, for tests.

The decision is by the node's whole traffic, and not by each link's, since 64 small producers load a
loop as much as four large ones. Links do not move back: that would double the states, to save some
wake-ups after a burst. A link moves only after its first message, because a caller's `Hello` sets the
limits for the frames behind it, and those must not be parsed ahead.

## Why there are still two ledgers

The leader has one ledger that runs ahead, and one of what is committed. We meant to merge them, and did not.
Receipts, queries and checkpoints need the committed state. With one ledger, a leader that steps down must
rebuild that from a checkpoint: up to 20 million quotes, at 35 ns each, in the middle of a failover.

What the second ledger costs is its prices, and nothing that a gateway acknowledges or passes on needs
those. So they are booked, and seals are checked, from a queue on a lane. Whoever does need them finishes
the queue first. The result never depends on the lane's timing, the simulator runs the same code, and no
caller had to change. The price is that a wrong seal stops a gateway some milliseconds later than it did.
The step had gone to the readers before the check in 0.3.0 too.

Followers unpack on lanes in the same spirit. An entry is unpacked while it is being synced, and the loop
does it itself if that is not ready. Applying stays synchronous, so nothing in the log's rules changed.

A checkpoint is encoded from a copy of the ledger. Most of a copy was the table of symbols, so copies now
share it until one changes. Gateways that start together also took their checkpoints together, when no
majority can hide the slow syncs, so each now has its own moment, away from the close.

## Copies

A whole copy is now dropped before it is unpacked, and parsing it is off the loop. That helps producers
of 0.3.0 too. We thought that hedging mattered only in an overload, and first stopped it only there. On
machines at 10 million, a fifth of all quotes still came twice: any pause of the leader over 5 ms set the
hedge off, and the copies lengthened the next pause. A line with over 5,000 quotes waiting now waits
20 ms. That costs such a line up to 15 ms more when its direct way really fails.

## What else went wrong

- **Packing only batches of 1,024 quotes or more** would have left sixteen lines at 10 million, with 625 a
  batch, all on the loop. The rule now looks at the rate as well, and a free lane takes several batches.
- **Zeroing a new vector for each batch** was a tenth of the loop, since its memory was last used by
  another core. Batches are now decoded in one buffer that stays in the cache, and copied once.
- **Seals are still encoded on the loop.** It takes under a millisecond at 100,000 instruments, and a
  lane would add two wake-ups to the path from a close to the screens. Applying a seal parses it and
  encodes it again for the readers. Cutting the step out of the record's bytes would save about 0.5 ms at
  40,000 instruments, and is not done.

## What is not known

The runs on machines were made before the `book` lane, the checkpoints in turn and the hedge's longer
patience, and no machines could be had afterwards. They took 10 million with a p99 of 72 to 76 ms, and 40 with the log in
memory. So the target for the tail is not shown to be met, and the disks may yet forbid it: each had one or two
syncs a second of 20 to 50 ms. Two thirds of the writer's time went to the kernel's clearing of fresh pages for
the file cache, which is slow on a VM that has not yet used its memory. Dropping a segment's pages once they
are synced is the next thing to try, though readers of old steps would then go to the disk.

## Threads and tests

The simulator sees the lanes, but not the links' threads, and no race. `tests/e2e/test_busy_gateways.py`
kills and pauses gateways that use every kind of thread, and CI runs it under ThreadSanitizer. The
`machines` and `disks` campaigns were also run on that build, with every link on a thread. None of these
reported a race.
