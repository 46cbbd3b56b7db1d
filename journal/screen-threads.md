**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# From a committed result to the last screen

## The problem

In 0.4.0 a result took 5.4 ms from the publisher to the median one of 200 screens at `desk`, and 8.8 at `stress`, where plain writes take 0.7. Events and JSON took
0.4 and 1.1 before that. Those are prototype figures, with everything on eight shared cores. The prototypes also timed a warm `send` at 6 µs and a TLS record of 3 KB at 3, and
found no gain in io_uring.

One loop owned every socket. For a result it stood still while three helpers began Beast's writes, and then ran two completions for each screen by itself. Handshakes
had a pool, to which each socket was moved and from which it came back. Second copies and graphs waited 25 µs for each screen. History was parsed on the same loop.

All figures below are from one 32-core virtual machine over loopback, with TLS, on 15 cores that were kept free while the others were overloaded. Most are single runs of 15 windows.
No separate machines could be had.

## Who owns what

| Option | Why not, or why |
|---|---|
| A whole publisher on each thread | Nothing is shared, but the gateways send, and each thread parses, every result once more. |
| One state behind a reader's lock | The least change. A writer thread that loses its core with the lock would stop all the others. |
| A listener for each thread, with `SO_REUSEPORT` | A second publisher on the same port would start without an error. |
| **An immutable bulletin, which any thread reads** | Chosen. A screen's state is a cursor, so its next message is a function of that, the bulletin and the time. |

A channel's 64 results are shared between bulletins, so a new one costs 64 pointers. Threads fetch it from one board, and are only woken. We first posted a copy to each. Then a
request could be answered from an older bulletin than the stream had shown, and a subscription could meet an older one than it was made from.

Requests and history have a thread and a loop of their own. They needed only one thing that is not in the bulletin, the hour of outlines, which has a lock.
We had believed that each gateway also sends a publisher every step. It does not: a publisher follows results alone, and history reads steps when asked.

## The order

Each thread has rounds over rows of screens, and takes one screen at a time from the round with the earliest deadline: groups to first connections at once, groups to spares
200 ms later, all else 400 and 600 later. The deadlines only order the rounds; nothing waits. With plain priorities, a backfill's results would have starved the spares of their heartbeats.

**The second copy follows the first at once.** Publishers now hear of a result at different times, and of any two of three, one stands beside a follower and is early. So a spare
often brings the first copy, and a pause would throw that away. A publisher cannot tell which screens those are, and the best order would save at most a quarter of the time to the last screen.
The browser had always taken the first other publisher of the list as its spare, and now takes the next one.

The pauses were there because four threads once overran a tunnel's queue of 1,000 packets. First copies were never paced, so the burst is now twice as long, and no steeper.
**That has not been tried on separate machines.**

Four messages a second remain. A spare's graph could ride in the packet of the next result, which saves a quarter of the packets, none of them on the path. But a screen
whose first publisher is down would then get every graph a step late.

## A write

Beast still opens, reads and closes a WebSocket. A message to a screen bypasses it: a header of 2 to 10 bytes, one `SSL_write` into a buffer that the thread's connections share, and one `send`.
Beast's own frames queue behind a message that the socket has not taken whole. Asio's TLS stream went too, with its four buffers of 17 KB for each connection.

A message must not be given an age and then wait in our kernel. That used to cost a wait for writability after every write. Now one `ioctl` asks whether anything is unsent, in the round
after the groups, so the next result finds the answer known.

## What the traces showed

Microseconds from the arrival of the result's frame, at `desk`, with 200 screens on two publishers of four cores. Medians, and p90 in brackets.

| | Parsed | Events | JSON | First write | Last first copy | Median screen | Last screen |
|---|--:|--:|--:|--:|--:|--:|--:|
| Threads own the sockets | 162 | 328 | 481 | 571 | 3,764 (8,857) | 2,127 | 4,264 (10,341) |
| Short time slices; other roles in the idle class | 177 | 286 | 425 | 536 | 2,772 (5,616) | 2,195 | 4,269 (9,608) |
| Each thread on its own cores | 182 | 301 | 489 | 592 | 1,631 (3,571) | 2,175 | 4,626 (9,053) |
| The load tool reads second copies when idle | 172 | 297 | 447 | 534 | 1,503 (2,326) | 2,088 | 3,464 (4,060) |

- **Four threads ran one after another.** A thread began 450 µs after it was woken, at the median, and 1.8 ms at p90. We blamed the other roles, but priorities hardly helped. Confining each thread to
  its own quarter of the cores made it 120 and 490. Presumably the kernel, with every core busy, had not looked for one that ran only idle work. The thread that shares the waker's core is woken last.
- **Everything is cold.** A write takes 22 µs, not the 9 of a warm loop, and a plain write of the floor's takes 13, with the reader's wake-up. In a profile of 2,000 screens half was the kernel's, a quarter OpenSSL's,
  and the rest spread over the first touch of each object. Without TLS the median of 2,000 screens fell from about 10 ms to 6.3. Huge pages for the heap gave 8.5, within the noise; they were left.
- **So looking at a screen is dear too.** The visit to every screen ten times a second, for heartbeats and staleness, took about a fifth of the threads' time. A row is now visited only when its channel has changed,
  it is stale, or a heartbeat is due.
- **The load tool is now the limit.** Each of its three threads takes 25 to 37 µs for a screen, so the median screen is a millisecond behind the median write. Making the record's lines in idle moments,
  and not between two arrivals, gained nothing that the trace could show, where we had expected half of that gap. It times a screen after the same decryption and expansion as before.

## Events and JSON

We meant to make the full list of members only on demand. But the next result's edits need this one's names in some form, and keeping the parsed result costs more than writing them out: it had been a deep copy.
So the full text *is* the base, with the offset of each name, and the edits are found on it. The client applies them in the same way, by copying runs of text, where it had built and printed a tree.

| Warm, in `bench_messages` | Before | After |
|---|--:|--:|
| The text of 2,500 names | 155 µs | 34 µs |
| Parsing, encoding and keeping 20,000 names | 5.1 ms | 1.2 to 2.4 ms, by the machine's load |

Over half of what is left is protobuf's one allocation for each name, and the same again for each of the five further copies, which are parsed after the screens have been woken. Turning off
the allocator's fast bins changed nothing that we could tell from noise. Names that stay bytes until they are wanted would need another type for results everywhere.

In the browser a message is drawn in its own handler, with no timer between. `flatMap` took 4.1 ms to expand 30,000 members, and a plain loop takes 0.6.

## Not tried

Prefetching the next screen's objects could hide perhaps 5 of the 22 µs. Waking the threads while the result is parsed would gain 0.1 ms, and take four cores to spin on.
Beast reads a result of 2 KB in two turns of the loop, which a reader of our own would not.
