# Keeping old results from looking fresh

All figures are from a 32-core AMD EPYC (Zen 5) VM over loopback, shared with other jobs at a load
average of 20 to 50. They are single runs, and the tails are mostly the neighbours'.

## The problem

A trader who sees old groups marked as live is worse off than one who sees nothing. A result can
grow old in five places: in the log before a publisher starts, in a paused publisher's socket, in a
queue for a slow screen, in either kernel, and in a paused screen. Any one machine's clock may also
be wrong.

## The publisher

**Screens pull.** The obvious design gives each screen a queue of finished messages, but their ages
are then fixed when they are queued. Instead a screen has only a cursor into a shared ring of 64
encoded bodies. Its next message, a head of about 65 bytes in front of the shared body, is made when
its socket can take it. The bound on the queue becomes a subtraction, and a slow screen costs no
memory: a publisher with 5,000 screens peaked at 55 MB.

**Two tests for "current".** Time since the last result arrived is not enough: after a start or a
pause, an old result has only just arrived. Time since the version is wrong too, because history fed
at full speed is old by nature and should be shown as late, not refused. So a result must both have
arrived, and have been decided in the log, within a step plus a second. The second test uses an
upper bound on the gateways' median clock, and never the publisher's own.

**The kernel was the largest queue.** A client stopped reading for 21 s, with 40 KB results:

| | Results read afterwards | Over 2 s old and not marked late | Skip announced |
|---|---|---|---|
| Default socket | 23 | 21 | none; the kernel held it all |
| `TCP_NOTSENT_LOWAT` = 1, and wait for writability before making a message | 5 | 4 | 18 versions |

The four that remain are what fills the client's own receive buffer and the one write that it
blocked. No publisher can mark those, which is why clients check again.

## The screen

Three ways for a client to know the time were considered; only the last was built.

- *Its wall clock.* A desktop 30 s behind would show 30 s old groups as fresh.
- *Asking the gateways*, as nodes do. A browser cannot, and a desk may not reach their ports.
- *Asking the publisher, on the stream.* The answer was written after the question, so the stated
  time plus the monotonic time since asking is an upper bound whatever was delayed. Until the first
  answer, the moment of dialling serves as the question. Errors can only make a result look older.

**One publisher or two.** 200 screens for 18 s on the demo cluster, while one publisher was paused
for 5 s and the other then killed:

| Each screen listens to | p50 | p99 | Late | Went stale | Skipped |
|---|---|---|---|---|---|
| One, and resumes with `after` | 56 ms | 2,247 ms | 100 | 100 | 0 |
| Two, and takes the first | 53 ms | 83 ms | 0 | 0 | 0 |

A pause looks like a quiet second until the heartbeat is overdue, so no timeout can meet a 1 s bound
without many more heartbeats. `watch` and the trader screen listen to two.

## A wrong guess: three seconds is enough to connect

Clients gave up on any link that was silent for 3 s, dialling included. With 9,000 TLS screens
starting at once that never settled: 3,900 of 90,000 results arrived, over 44,010 disconnects. The
handshakes queued for longer than 3 s, so each client left just before its turn and joined the back
of the queue. In a profile of the first six seconds, 80% of the time was in libcrypto.

An attempt that times out now doubles the next one's time, up to 24 s. The same crowd then got
89,765 of 90,000 results, measured after a warm-up of 15 s where the first run had 5 s, so the two
are not strictly alike. The last screens still took over 15 s to get in. Handshakes then ran on the loop
that feeds screens; [screen.md](screen.md) tells how they left it.

## Cost of the last hop

`build/bench_fan_out`, 40 KB results, from the decision to arrival, with one thread a publisher:

| Screens | Publishers | TLS | p50 | p99 |
|---|---|---|---|---|
| 200 | 2 | no | 4.6 ms | 16 ms |
| 2,000 | 4 | yes | 55 ms | 71 ms |
| 9,000 | 4 | no | 47 ms | 266 ms |
| 9,000 | 4 | yes | 194 ms | 316 ms |

On the demo cluster, with 8 KB results and two publishers, 10,000 screens had a p50 of 152 ms and a
p99 of 288 ms from the window's close, with nothing late or skipped.
