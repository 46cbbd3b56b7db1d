# The replicated log

Figures not marked as a prototype's are from a 32-core AMD EPYC (Zen 5) VM that other jobs kept at a
load of 20 to 35, so real times are noisy. Simulated times repeat exactly. The gate has
[its own entry](rejoin-gate.md).

## The problem

An acknowledged quote must survive the loss of any machine or disk. The same store has to be the
archive, take 25 MB/s with commits in a few milliseconds, replace a leader well inside the 1 s by which
a result may be late, and run in the seeded simulator.

## Which log

Throwaway prototypes, three nodes on loopback of a shared 32-core Xeon, 8 MB/s in 400 batches a second:

| | commit p50 / p99 ms | stall on leader kill | leader CPU | memory | |
|---|---|---|---|---|---|
| libraft 0.22.1 | 1.2 / 3.8 | 266-373 ms | 17% | 132 MB | chosen |
| libraft 0.15 | 2.1 / 85 | 331-437 ms | 11% | 144 MB | lost an acknowledged entry under partitions |
| etcd 3.4.23 | 1.7 / 4.7 | 207-410 ms | 75% | 1,146 MB | needs a separate archive |
| ZooKeeper 3.8 | 2.1 / 8 | 416-507 ms | 85% | 2,098 MB | heavier, no gain |
| NATS JetStream 2.9.10 | 1.0 / 17 | 4.3-8.6 s | 68% | 331 MB | acknowledges without fsync |

All of them lost acknowledged entries when a replica came back with an old disk while the only other
holder was down. libraft won because its core is a step function with no I/O: we can put a gate in front
of it, and run it in the simulator.

## How much of libraft to use

It decides terms, votes, what a follower keeps, and what is committed. `raft/core.cpp` is the only file
that calls it. Two more jobs were taken from it after reading its source; neither was built both ways.

**Shipping entries.** libraft bounds what is in flight by entries, and ours run from 100 bytes to
megabytes. It wants each message filled before the next step, which rules out reading an old segment off
the node's thread. And it never goes back below what a follower once acknowledged, so the prototype
needed a second sender for wiped followers. One sender of our own (`Shipper`, about 110 lines) does all
three. libraft then needs no committed entry: it starts from a snapshot at the commit index, where the
prototype passed it the whole log (141 ms and a temporary 400 MB for ten million entries).

**Deciding when to stand.** libraft draws a timeout from [T, 2T], and a follower refuses every candidate
until its own timer has fired too. If the later one has the shorter log, the other must time out again:
up to 4T, or 600 ms. We let a follower vote once the leader has been silent for 3T/4, and followers take
turns T/4 apart in rank order. A closed link, or a leader that steps down, starts the turns at once.

| Leader, T = 150 ms, 100 simulated seeds | commits stop for, median / worst |
|---|---|
| hands over | 9 / 19 ms |
| is killed | 20 / 55 ms |
| loses power | 165 / 202 ms |
| is paused | 165 / 181 ms |
| cannot be heard | 165 / 205 ms |
| cannot hear | 170 / 186 ms |

On real sockets a stopped leader was replaced in 20 to 86 ms over five runs. The price is that `core.cpp`
writes to the election timer and the pre-vote flag in libraft's public struct, which ties us to 0.22.1.

The prototype found four faults in libraft, and all stay guarded: an uninitialised index in replies to an
older term, a refused pre-vote that hides the refuser's term, a vote read through the wrong union member,
and the match index that never falls. Reading it showed two more that we avoid: a candidate skips the
pre-vote when it retries, and a transfer tells the successor to stand on its first acknowledgement,
whether or not it has caught up.

## Storage

The rule that removed most cases: **a segment is sealed only when all of it is committed, and everything
unsealed stays in memory.** Readers then open only files that never change, and a truncation never touches
a table. A failed write or sync needs no recovery path, since the next batch cuts the file back and writes
the same entries again. It costs up to one segment (64 MiB) of memory and a scan of that much at start-up.

- **Positions are in the file names.** Whatever is damaged inside a segment, we know which entries it
  should hold, and a deleted one shows as a gap between its neighbours.
- **The table is a footer,** and only a summary of it stays in memory. One replica with 1.67 million entries
  in 9.2 GB restarted in 103 ms (warm page cache; a cold one was not measured).
- **One repair for all damage:** rewrite the segment, taking each entry from whichever replica has it sound.
  Patching in place would move less, but needs a sound table and a case for each part of the file.

| `bench_log`, 25 MB/s, one shared disk | commit p50 / p99 ms | while refilling a wiped replica | refill |
|---|---|---|---|
| 3 replicas | 1.07 / 4.58 | 1.15 / 10.43 | 1.45 GB in 5.4 s |
| 5 replicas | 1.35 / 5.14 | 1.52 / 7.16 | 1.46 GB in 5.8 s |
| 3 replicas on tmpfs | 0.38 / 0.59 | 0.56 / 2.67 | 1.39 GB in 2.4 s |

## What went wrong

- **A wrong guess about catching up.** The first run had a p99 of 32 ms during a refill, and we blamed the
  follower's large syncs. A window of 2 MiB for old entries in place of 16 gave 10.6 and 9.5 ms against 6.5
  and 10.6: no gain, so it was taken out. The 32 ms did not come back, and was probably another job.
- **The last checkpoint could be lost.** A follower behind retention first reset its log and then fetched a
  checkpoint, and its gate could open in between. Random seeds wiped the replicas in turn, and ended with
  three sound logs that nobody could apply. The first 1,880 runs had passed; it showed as one stray failure
  shared by unrelated mutants. Now the checkpoint is stored before the reset, and a replica has not rejoined without one.
- **A follower chased retention for ever.** With a tiny retention limit, the leader had dropped more by the
  time each reset was done (5 of 3,000 runs). Retention now pauses 2 s for a follower that is starting from
  the oldest entry, at most half of the time.
- **A damaged header could erase the log's position.** Where the open segment was the only one, removing it
  removed the one record of where the log stood (2 of the same 3,000 runs, one of them traced). It is now emptied.
- **A header whose sync had failed was trusted.** The kernel goes on showing bytes that it has given up writing.
  We cut off entries in that state, but a restart found a new segment's header intact, appended synced entries to
  it, and lost them all at the next power cut (1 of 10,000 runs). Start-up now rewrites an empty segment.
- **A slow leader kept leading.** It answered every heartbeat, and the whole-cluster simulation saw results
  1.0 to 1.7 s late. Each replica now measures its round trip to a majority, and the leader hands over to one
  that is far quicker. That took three tries. A swamped leader read its answers so late that it took its peers
  for silent, and waited behind the same queue for the successor's acknowledgement; so an overdue answer counts
  as a slow one, and the successor holds the invitation until its disk is ready. Then a network that slowed for
  everyone caused a hand-over, because our own figure was fresher than the peers'; so our best of three is
  compared with their worst. Leading can itself be what makes a replica slow: see
  [when the lead goes round](lead-in-circles.md).

## Answers that were wrong without any entry being lost

Each has a simulator test that failed first.

- **A deposed leader answered for the present.** A read past the applied end now waits until a majority
  has answered a later poll with no higher term. Waiting for the regular poll cost up to 100 ms, so a read
  sends its own. Those polls are not timed: the three round trips that decide a hand-over would otherwise
  all fall inside one hiccup.
- **Retention could take the newest window,** and a restarted node took what was left for a whole one. The
  mark to keep rides in the checkpoint, so it holds from the first moment of a restart and reaches a
  refilled replica with no message of its own. A follower now works out what its window depends on from the
  steps themselves. Demanding all of the newest settings' window would have been simpler, but after a change
  to a longer window it would wait for steps that count as 0 anyway.
- **A gateway with a short log said "not found".** Declining would make every lookup before the retained
  history fail. It marks its page instead, and the client takes the page from the longest log.
- **A missing oldest segment passed for retention.** Treating it as damage would block reads for ever once
  retention had been used and then turned off. So it is fetched if a peer has it, and only then joins the log.
- **A producer cut from the leader alone stalled.** Asking the leader to hand over would let a feed token
  cause elections, and two such producers could pull it to and fro. A follower forwards the connection.

## The leader's loop

At 3 million quotes a second, with five gateways and TLS on four-core VMs, the leader's loop was saturated,
and acknowledgements took 815 ms at p99. We suspected stalls: checkpoints, sealing, the scrub. `perf` showed
none of them among the large costs, though a sampling profile would miss a rare one. Of the loop's samples,
the price book had 18%, the kernel 19%, protobuf 12%, TLS 8%, zstd 7%, and one load from the table of symbols 8%.

| Gateways and `gen` alone, loopback, TLS, load 25 to 47 | leader's loop | a follower's loop | acknowledged, p50 / p99 ms |
|---|---|---|---|
| `stress`, 5 gateways on tmpfs, 6 s: before (two runs) | 1,324 and 1,359 | 537 and 550 | 1,289 / 2,216 and 1,893 / 3,692 |
| with 1 to 4 below | 999 | 429 | 224 / 479 |
| with 5 too | 710 | 411 | 8 / 262 |
| the same, 15 s | 692 | 380 | 5.8 / 175 |
| the same, 10 s | 534 | 307 | 47 / 450 |
| `busy`, 3 gateways on one disk, 5 s: before | 435 | 234 | 3.9 / 8.2 |
| with 1 to 4 | 345 | 196 | 3.6 / 7.2 |
| `desk`, 3 gateways, afterwards | 370 | 200 | 3.6 / 6.9 |

Loops are in CPU milliseconds for each second of the market, start-up included. Single runs on a shared
machine; 1 to 4 were not measured apart.

1. The leader keeps its batches unpacked until they commit, where it unpacked them again.
2. Followers hear at once only of a committed seal, result or barrier. Other commits ride with the next
   entries or heartbeat, which saves a message and its reply for each batch and follower.
3. `after(0)` posts twice, where it armed a timer.
4. Table entries are prefetched a fixed distance ahead. Prefetching a whole batch's first left the misses in place.
5. Batches of 2,048 quotes or more are packed on a lane.

A tail remains at `stress`. In a 12 s run at a load of 12, `gen` reported 4.6 / 149 ms, while the leader took
under 10 ms from arrival to receipt for 99.3% of the batches that it timed, and under 50 ms for all. So the
time goes before a batch is read, probably in `gen`, which we did not profile. At `desk` the cost is per entry, and is mostly the kernel's: waking threads, and the
sync. A longer linger in the producer would cut it, at the price of latency that `desk` has less of to spare.
The leader still adds every quote to two price books, the tentative one and the committed one.

## A second reading

The code was read again beside libraft 0.22.1 and the rules of `fdatasync`, in a review apart from its writing,
with an eye to what takes weeks to show. Nothing new was found in the use of libraft or in the gate. These
were found, and each has a test that fails without its fix.

- **A checkpoint beyond the end of the log.** The random simulation damages only a minority, so some replica
  always had the rest. But a single gateway with a flipped bit in its open segment has no such help, nor does a
  cluster restored from one follower, which applies entries before its own disk has them. The leader then gave new
  entries indexes that the checkpoint already covered, and never applied them. A real single gateway said that it
  could take quotes, and acknowledged none of 200. In the simulator, refilled followers applied another history.
  Discarding the checkpoint would seal the same versions twice, and is impossible after retention. So the leader
  fills the gap with barriers that name the checkpoint, and a replica that meets one fetches that checkpoint.
- **A failed sync, and then a dead process.** We cut off a batch whose sync fails, but the process may die
  first, or the sync that fails may be the one at start-up. Linux reports the error once and marks the pages clean,
  so the next start read entries that were on no disk. It now writes the last batch again, 8 MiB or so. Writing the
  whole open segment would be simpler, at up to 64 MiB for each restart.
- **Each lookup walked every segment, on the node's thread.** So did each status, and the repairer ten times a
  second, and each removal listed the folder. Keys rise with the index, so `KeyIndex` bisects them.
- **One lost summary failed every later lookup,** since a segment of unknown keys might hold any. With no peer to
  repair from, that was for good. Its neighbours' keys now bound it.
- **The vote and checkpoint were scrubbed only at the end of a pass,** and a log that grows faster than 8 MiB/s
  has no such end. They have their own timer.
- **A hopeless repair wrote without rest.** It copied the sound part of the segment, gave up, and began again
  0.2 s later. It could also use up the reserve that votes need.

| 100,000 segments of two entries, load 20 to 35 | before | after |
|---|---|---|
| Looking up one recent version | 12 to 15 ms | 0.07 ms |
| `status()` | 0.12 ms | under 0.001 ms |
| Listing the folder, for each removal | 64 to 78 ms | not done |
| Memory for each segment, with two streams | 407 bytes | 475 bytes |
| Start-up: syncing each file | 8.2 s | 8.0 s |
| Start-up: reading their ends, cached / not | 1.1 s / not measured | 1.1 / 8.6 s |

Those syncs are for a folder that was just copied from a backup. One `syncfs` would replace them, but it waits for
every other program's writes to that file system, at every restart and however short the log. So they stay.

`tests/operations/released` holds the folders of a cluster that release 0.1.0 wrote. Its market is from 2023, so
that later quotes can follow it on any date.

## Not done

- The scrub reads through the page cache, and skips the open segment. It starts from the oldest segment at each
  start, and never reaches the newest while the log grows faster than it reads.
- If the newest sealed segment is missing at start-up, the open one is discarded too, since nothing proves that the
  gap between them was committed.
- A refill is not rate-limited. On a thin network it shares the leader's link with live traffic.
