# The network's edge, read a second time

A second reading of the links, the gateway, the publisher and the HTTP server, beside Beast's source and
RFC 6455. Figures are from a 32-core AMD EPYC VM at a load of 20 to 35 from other jobs.

## What one client's frame can cost

A limit on a frame's length does not limit the work of parsing it: two bytes of protobuf make an empty
`Result` of about 200. One frame of 4 MiB was sent to the leader of an idle cluster, five times for each
row. The figure is the median processor time of its main thread over the next 0.9 s, of which 16 ms is
what it uses when idle.

| The frame holds | Before, ms | After, ms |
|---|--:|--:|
| 2 million empty results | 362 | 18 |
| 2 million empty symbols, in a real `Batch` | 86 | 18 |
| 2 million changes of the message's kind | 55 | 18 |
| 2 million unknown fields | 25 | 20 |
| A column of 4 million zeros | 19 | 20 |

The election timeout is 150 ms, and the first row's five frames caused four elections. Now there is none.

| Option | Why not, or why |
|---|---|
| A smaller frame | The documented largest batch takes 2.6 MB, and a quarter of 350 ms is still too much. |
| A narrower schema for clients | It stops the first row, but not the second, which is a real `Batch`. |
| The parser's limit on depth | `Message.archive.page.results` is as deep as `Message.feed.batch.quotes`. |
| Parsing on a lane | It adds a hand-over to every batch, and the memory is still spent. |
| Counting fields without a schema | A packed column cannot be told from a message. |
| **Costing the frame along the one path that may be long** | Chosen. It takes 2 ns a quote beside 20 for the parse, and skips frames of up to 4 KiB. |

The budget admits the largest batch in each encoding that protobuf allows: packed, unpacked, or in parts
that merge. A batch somewhat over the limit on quotes passes too, and gets the clearer fatal notice.

That is half of it. Two thousand frames of 4 KiB, each with 2,000 empty results before a valid batch, took
about 200 ms, and a link delivered all that it had read without returning to the loop. A client's link now
yields every millisecond. Links between nodes do not: a `Dialer` takes a link that reads no bytes for
silent, so one that was slowly working through its buffer would be dropped.

The dearest frame that still gets through is a valid batch in which every other quote is refused. Its
record has 32,768 ranges, each with its reason, and costs the leader about 30 ms. Joining the ranges
before they are logged would change what old replicas count, so it was left.

## Open windows, run after run

A full book holds back only lines that have passed its first window. A new run has passed nothing, so each
had one batch read, and 39 restarts took the book from 1,048,000 prices to 1,360,000.

- **Hold back every new run at the bound.** Then a slow history line that connects second is shut out by
  the fast one, and its quotes come late.
- **Remember how far a line's earlier runs got.** A new name escapes it, and it changes the checkpoint.
- **Seal without waiting beyond a second bound.** One looping producer then makes an honest line late.
- **Chosen:** first batches have room of their own, one largest batch for each line. Honest lines never
  use it up, and it needs no state.

That alone deadlocks: the runs that passed the windows are gone, the new one is not read, and nothing is
sealed unless a line has passed. So a full book counts as having passed its first window, which some run
did. The test fails with either half taken out.

## A publisher's memory

It grew by 5.7 KB a version under the `desk` load. An outline of a real result takes 5.9 KB of heap, so the
cache was all of it, and would have stopped at 22.5 MB for each view. It was not the groups' sizes, as we had
written, but the sketch and sample of each group's members, which only events use.

| Option | A version |
|---|---|
| Share a sketch or sample with the previous version's | About 3 KB, computed: over 269 results, only 42% of sketches and 67% of samples were unchanged |
| Hashes of 16 bits | About 4.5 KB, and other events than an older publisher gives |
| A shorter cache | Every screen that asks for an hour would read 30 MB from a gateway |
| **Find each version's events on arrival, and keep members for 120 steps** | 0.8 KB; 3.7 MB for a full cache |

It costs the screens' thread 40 µs more a version, after they have been served. An hour's events then take
0.3 ms to list in place of 149. Outlines that are read back from the log keep their members until they
expire, so a publisher that restarts and is asked for an hour holds the old amount, and shrinks.

## A gateway's memory

490,000 runs, each on a connection and line of its own, with as many readers and WebSockets. The publisher
stayed at 2 MB of heap and the leader at 40 open files. Each gateway grew by 460 bytes a run, which looked
like a leak for five minutes. It was the log's open segment, which is kept in memory and bounded by its
size on disk: 800,000 tiny entries fill it. Growth stopped at 235 MB when the segment was sealed.

The gateway does keep the last result and the 64 recent frames of a view that has been removed. That grows
only when an operator renames views.

## Against the libraries and the RFCs

| Fault | Fix |
|---|---|
| After a screen's Close frame, Beast waits for the end of its TCP stream with no timeout. The first reading said that the next heartbeat would fail and close the socket. But the wait holds Beast's write lock, so the heartbeat waits too, and the screen kept its place for ever. | A deadline of 2 s once the stream is closing. |
| Beast wants a byte of room even for an empty last fragment, so a probe of the documented 128 bytes closed the stream if it was sent that way. | One more byte. |
| `Sec-WebSocket-Protocol` may come on several lines, and only the first was read. | All are. |
| Each connection could hold an answer of 12 MB for 30 s, with no bound on the sum. | 256 MiB in all. |
| 405 had no `Allow`, 426 no `Upgrade`, 204 a length, and HTTP/1.0 keep-alive no acknowledgement. | Added or removed. |
| Asio looks names up on one thread, and a closed link's lookup stayed in the queue. With a dead name server, each redial added one. | Closing cancels it. |

Masking, reserved bits, the size and fragmentation of control frames, close codes and UTF-8 are all checked
by Beast, and nothing of them is done by hand. One slow lookup still delays the links behind it, numeric
addresses included.
