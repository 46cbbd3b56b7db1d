**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# A result's names

## The problem

A result lists 3,700 names at `stress`, and 24,000 in a crash. Each was a string of its own in the record, so the judge encoded them, the leader parsed them, and a publisher parsed all six copies that
reach it, with one allocation a name. On separate machines a crash's result took 2.5 to 2.8 ms from the judge into the log, against 0.3 otherwise. And the version in which a crash entered
was appended at 214 ms and reached the screens at 568.

## In the log

| Option | Why not, or why |
|---|---|
| Slots, as planned | 2 bytes a member. But a publisher follows only results, so it would need the slots' holders as a second stream, in step. And history would need the steps to name a group. |
| Edits of the last result | The smallest. But a stored result would no longer stand alone, for queries, for retention and for a publisher that starts. |
| The names in one field | No allocation, and 6 bytes a name. |
| **The same, each name as what it adds to the one before** | Under 3 bytes a name, which is close to slots, and it needs no state. Nobody but a reader of the names decodes it. |

What that gained by itself, on one core:

| | Before | After |
|---|--:|--:|
| A publisher's parsing, encoding and keeping of 5,000 names; of 20,000 | 0.42; 1.70 ms | 0.13; 0.49 |
| The judge's draft and encoding at `stress`; in a crash (two runs each, busy machine) | 1.4-2.0; 8.7-9.1 | 1.3-1.5; 7.5-9.1 |
| A crash, from the judge into the log, on 5 x 8 | 2.8, 2.5 | 0, 0.5 |

I had expected half a millisecond from the judge. Its cost is fetching the names, which is still done, and not writing them.

It also removed a special case. Results over 96 KiB had gone to the leader alone, and their spare copies to publishers were held for 30 ms. No run had shown a gain from that, it could delay a resend
by 200 ms, and a crash's result is now smaller than a step.

## To the screens

Packing changed nothing for the entry: 185 and 216 ms from the append to the median screen, against 184 and 288. The first result of a crash has no base for edits, so it is 170 KB
of JSON on each of 400 connections, and the one machine that plays the screens takes about 200 MB a second. Each screen that reconnects during a crash gets the same.

| Option | Why not, or why |
|---|---|
| A dictionary of all names at each screen, and a bitmap | 5 KB. But every connection would first need 240 KB, and it is a new protocol in three languages. |
| The packed names in base64 | 75 KB, three decoders, and a second lean form for ever. |
| **`permessage-deflate`, compressed once** | 65 KB in 0.65 ms, and browsers need no code. |

We had turned compression down twice, since each screen's message has its own age, and a WebSocket library compresses for each connection. But blocks of deflate can be joined. A screen's own
head goes as a stored block, and the groups follow as blocks that refer to nothing before them. Each thread compresses a body once, so there is no lock.

Two runs of each in turn on 5 x 8, in ms from the append:

| | Plain | Packed | Packed, and deflated from 4 KB |
|---|--:|--:|--:|
| The entry: median screen | 184, 288 | 185, 216 | 97, 91 |
| The entry: last screen | 770, 799 | 731, 747 | 363, 349 |
| Between, with 10 to 20 KB of edits: median screen | 18-52 | 19-79 | 21-40 |
| Before the crash, with 3 to 6 KB | 8-15 | 8-14 | 12-22 |

So it halves the entry, gains nothing between, and *loses* on small results. My reading is that the player, which inflates for 200 screens on four threads, then spends more than the tunnel saves. A real screen
would pay that once. But the loss is what we can measure, so the limit is 32 KB. Beast keeps some 13 KB more for each connection that agrees to it (by the size of its tables; not measured).

## Left

Second copies still compete with first ones for the player's link. Holding them back would halve these times again where all screens share a link, and would cost that long whenever a first publisher is down.
