# Ten thousand screens

## The problem

Release 0.2.0 took 443 ms at p99 to reach 10,000 screens, and 193 ms with 200. Every screen got 22 KB or
more a second, nearly all of it names that it already had. The aim for this hop was about 25 ms.

Figures are single runs of 20 to 60 windows, on five 8-core virtual machines with TLS and the `stress` load.
Their traffic goes through tunnels, and the rest of the pipeline was changing between runs.

## What to send

| Option | Why not, or why |
|---|---|
| WebSocket compression with a shared context | Browsers would need no code. But its window is 32 KB, which a larger market's result passes, and each screen's own age shifts every back-reference. Not built. |
| Names that joined and left | Every client must then sort as the server does, and JavaScript orders text differently. Not built. |
| Binary messages | Another encoding to keep in three languages, for bytes that turned out not to matter. Not built. |
| **Keep, drop and add, in JSON** | Chosen. A dozen lines in each client, and right for lists in any order. |

The base is the previous result on the same connection. The last result that the screen showed would
have saved expanding duplicates, but one link can skip a version that the other then builds on. Below
the merger there is no such case, and the mergers did not change.

A result went from 24 KB to between 2.3 and 3.0, not to the 1 to 2 that deflating against the previous
one had promised: the head and the groups' figures are still sent whole. We stopped there, since plain
writes of 100 and of 3,000 bytes took much the same time. From decision to arrival, the median was 126 ms
with whole results and 58 with lean ones.

`comove screens` still compares every message. Its screens share a memo for each thread, keyed by the base
and the exact text, so equal messages are expanded once and an unequal one stands out.

## Finding the limit, three times

1. **The load machines.** With three of them, delivery took 53 ms at the median and 170 at p99. We blamed the
   publishers' tunnels. A script that only writes to sockets took 31 to 41 and about 70 ms, whatever the
   size; with ten load machines it took 11 and 22. Delaying the receivers' acknowledgements gained 2 ms, and
   would have made our screens unlike a browser, so it was left.
2. **The log.** With ten, delivery was still 58 and 253 ms. A record of single arrivals showed all ten
   publishers writing within a few milliseconds of each other, 10 to 80 ms after the decision: the time
   went before the result reached them. So `screens` now also reports the spread from the first arrival.
3. **One thread.** By the spread, a write with TLS takes about 20 µs there, not the 5 that we had guessed.

| Publishers, on five machines | Links | Spread, p50 / p99 ms |
|---|--:|---|
| Five, of one thread | 1 | 22 / 49 |
| The same, spares written straight after the others | 2 | 22 / 56 |
| The same, spares paced, while the feed was catching up | 2 | 24 / 54 |
| **Five, of four threads** | 1 | 16 / 31 |
| **The same, spares paced** | 2 | 15 / 31 |
| Plain writes from two processes on each | 1 | 12 / 29 |

Each is the worst of ten load machines; for the last row, the other nine were under 23 at p99. More processes
need no code, but each keeps its own windows, 365 MB at this size. A loop for each thread would have
made every subscription's state shared. Instead the one loop stands still while helpers begin the writes,
which Asio allows from any thread, and each still takes the age as it writes.

## The second copy

Two links double the packets. A screen now marks its second connection, and a publisher writes to those
last, at 20 a millisecond. With one thread the pacing gained nothing that we could measure. It stays
because four threads write faster than the tunnel drains, and that had dropped packets when its queue of
1,000 filled. Four threads without pacing were not measured. The price is that a screen whose first
publisher stops gets its results up to 200 ms later at this size, and 10 ms at a desk's.
