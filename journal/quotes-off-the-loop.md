# Taking the quotes off a gateway's loop

A model did this work and its measurements. Each figure is one run on 12 cores of a shared Xeon whose other 20 compiled, with logs in memory. The same binary varied by a third.
Figures in ms a second are from call chains of the leader's loop, at 3 million quotes a second over 100,000 instruments and three lines, with five gateways.

## The problem

The leader's loop spent 200 ms a second on quotes: 14 decoding, 34 sifting, 33 booking, 32 on the lines' clocks in two ledgers, 49 packing, and the rest copying and allocating.
That is 65 ns a quote, or 41 in a backlog, where lanes already packed. So one log took 23 million quotes a second at most, however many cores stood idle.

The loop must number the entries, check each line's sequence, and decide the seals. For that it needs to know of a batch only whether anything in it is refused or new, and a few of its times.

## The design

| Option | |
|---|---|
| Decode and sift on a lane, and let the loop take the batch afterwards | The plan. But the loop would learn late that a batch is malformed or has a new symbol, and every heartbeat, idle word, hang-up and new run would have to queue behind the line's batches. Each is a way for a lane's timing to decide something. Not built. |
| Do it on the link's thread, while the numbers are in its cache | No wake-up at all. But that thread is the next limit for a single line, and a link would have to know a connection's symbols. Not built. |
| **The loop vets two of the four columns, and decides at once** | It reads 12 bytes a quote and writes none. Every decision is made in the same call as before, in the order of arrival, so nothing can overtake a batch. |

A `QuoteBatch` holds the columns, and is decoded by the first thread that asks. Its first, oldest and newest time and its longest jump answer the line's clock, its floor and its count of late quotes.
If they cannot, as with a leap or a straggler, the caller asks for the quotes and walks them as before. So a short cut is never an approximation.

The leader's book has a lane now, as the committed one had. The sealer looks at the book after every batch, so the keeper works out the first and last open version from the batches' times, and bounds the open prices from above.
Only if a bound passes a limit does the loop finish the queue and count. The bounds do not depend on how far the lane has come.

## What each change gained

| Change | Where | Before | After |
|---|---|--:|--:|
| The outline of times, booking on a lane and decoding on a lane, which were measured only together | The most that three gateways take, millions a second (`bench/rate --rate 60`) | 23.5 | 39.4 |
| | There the leader's loop, and a follower's, in ns a quote | 40.8; 14.6 | 12.6; 6.1 |
| | Quotes on the leader's loop, ms a second | 200 | about 70 |
| One wake-up for the batches of a turn | Waking the lanes that pack | 21.5 | 8.1 |
| Symbols are renumbered on the lane, from a snapshot | Vetting the symbols | 9.1 | 3.2 |
| Two sums outline a batch that is in order, and symbols are compared in vectors | Vetting the times; the symbols | 6.8; 3.2 | 3.0; 2.1 |
| The books' lanes are woken for 32,768 quotes, not 8,192 | Waking both | 8.5 | 2.3 |
| A poll no longer searches the catalog and formats a text | | 5.4 | 0 |
| The loop parses no record of quotes | In a backlog of 20 million a second | 15 | 0 |
| Booking checks symbols as it goes, and fetches quotes ahead | A follower's book, ns a quote | 9.4 | 6.9 |
| A seal takes prices 256 at a time, finds stale instruments once, and writes its returns without branches | A seal, ms | 8.5 | 5.0 to 5.6 |
| A seal finishes the batches before it, and a large step goes ahead at once | Two turns of the loop | | Not measured. One of those turns took 2.7 ms in a trace. |

Of the 200 ms, 23 are left: 6.7 vetting, 6.4 waking a lane, and 10 by the batch in the two ledgers and the appender. Three gateways take 43 million quotes a second, with all 12 cores full.

At `desk` quotes are acknowledged in 2.4 to 2.5 / 3.0 to 3.2 ms, before and after. A seal there may first have to book up to 32,768 quotes, which by count takes under 0.2 ms.
A leader that rests between turns hears from its lanes a turn later, so by count its receipts take up to 3 ms longer.

## Wrong guesses and failures

- **A pass over 8 bytes a quote was to cost under 1 ns, and cost 3.** The compiler kept the result in memory, as it might overlap the input. With that mended it still cost 2.3, for eleven instructions a quote.
- **Wake-ups were left out of the estimate.** Each costs the loop 20 µs here, as much as packing a thousand quotes, and after the first change they were the largest part.
- **Decoding into a buffer that stays in the cache, and copying that.** A third of a follower's unpacking is the first write to fresh memory, which a copy should have made cheaper. It was 15.7 and 16.0 ns a quote, against 15.3 and 15.8 without. Not kept.
- **`bench_quotes` showed the seal at 7.4 ms before and 5.4 after,** but it thins the quotes, so that names without slots take much of that. The figures above are from the gateways.

## Tests

`BusyLanes` sends batches of the real threshold's size around the closes, with lanes that take up to 80 ms, and kills leaders. `SabotagedLanes` shows that its checker finds a batch behind its seal, and a wrong symbol.
A build that put each seal ahead of the waiting batches failed all 12 seeds. Every other simulation takes the short way and the keeper's bounds too, since those have no threshold. `QuoteBatches` compares each short cut with the long way.

The new timing moved `LostTail/6` to where a lone gateway loses its tail between a version's groups and its graph, and so makes it whole twice. The checker took both logs' results for one. It now compares that time too.

## What stands in the way

- **Cores, on one machine.** Five gateways and three generators make up 4.8 to 5.4 seconds of backlog a second, for 2.0 before in one run under the profiler. The loop then runs for 0.43 to 0.49 of the time and waits for a core as long,
  and with a whole core it would allow 13. The goal of 10 was not shown on these 12 cores. With one line it is 5.0 for 4.1, and the generator is full.
- **In a backlog of 20 million a second** the loop's 470 ms are 93 shipping, 58 sealing and 53 vetting. A seal takes about 10 ms there, since later windows have displaced its prices, and they come in no order.
- **Other threads.** A quote costs the leader 26 ns on its links, 20 to decode and pack, and 15 in its two books. A follower spends 15 unpacking and 6 booking.
- **The seal** is six passes over arrays of up to 3.2 MB, which lie in another core's cache. Prices take 2.3 ms, slots 1.2 and the trail 0.7. Only several threads would cut it much further.
- **Twins' batches, and those with a refusal or a symbol that is new to the connection,** are still decoded and sifted on the loop. One with a symbol that is new to the log is booked there too. So are many in the first seconds of a feed.
