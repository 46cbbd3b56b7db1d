# Slots, and forgetting symbols

## The problem

In release 0.2.0 a symbol's number in the log was also its row in the pair matrix, and neither was ever
given back. A review found what that does. With 500 symbols replaced each day, every quote was refused
from day 41, and a replay took 6.9 GB on day 80. One batch of 20,000 symbols priced 0 took a cluster from
197 MB to 3.7 GB, and no new listing was accepted afterwards. A guard that refused symbols beyond what the
correlators hold was the very thing that blocked the listings.

Whatever replaced it had to change no return and no digest, give the same answer on every replica, and
let a reader start anywhere in a log whose beginning retention has dropped.

## Who holds a slot

An instrument can have an edge only with `min_moves` moves in the window, so that is the test. The options
were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A slot from the first usable quote, until a silence | Junk with a price would get slots: 100,000 rows are 40 GB of sums. |
| A slot from the first move | Junk that moves twice does the same. |
| An exact count, from a bit for each version in the window | Up to 412 bytes an instrument, in a checkpoint that is written every 2 s. |
| Two counters, for this period and the last, each a window long | It bounds the count from above, but a delisted instrument stays for up to two windows. |
| The two counters, and the time of the last move | Chosen. 8 bytes, and a delisted instrument goes as its last move leaves the window. |

The third field matters because cost goes with the square. At 1% a day and 26 versions a day, one window
holds 11% more instruments than are live, and two hold 23% more, which is 1.5 times the pairs.

The counters need no special case for new settings. A lower `min_moves` finds the counts already there. A
longer window starts with only what the nodes remembered, which the old periods cover. A slot is given up
only at half the moves that earn one. Without that margin an instrument with 15 moves a window would lose
its slot at the end of each period and win it back a third of the way through the next.

The price is that an instrument's first moves have no slot. They travel in the step by name, because the
market series and the digest need them, and so does the instrument's row once it gets one.

Slots are compacted only when over a third are vacant, because fewer slots make the farm rebuild.

## Forgetting

A price that is too old to start a return is as good as none, so forgetting it changes nothing. My first
sketch had one step: forget a symbol when it is silent and has no quote in an open window. But what lies in
open windows depends on how far the lines had run ahead, so a file and a live feed would have listed different
instruments. There are now two steps. Delisting looks at sealed versions alone and decides what the step says.
Releasing the number waits for the open windows, and shows only in the log's numbering.

In a flood the book must drop something that could matter. Dropping those with the fewest moves looks right and
is wrong: a new listing has none, so a table full of junk that moved once would push it out at every seal. The
order is the time of the last quote, so junk pushes out older junk.

## Names for a reader that starts in the middle

Once numbers are reused, the present table says nothing about the past.

| Option | Why not |
|---|---|
| A full table every so often, read forwards from there | Retention drops the table before the steps that need it. The log also reads only forwards, so the table before a version is hard to find. |
| A separate record for each change | A leader can fail between the seal and that record. |
| What each seal overwrote, plus a full table every 64 seals, read from the future | It works under retention, but a full table can be 34 MB, and a record holds 16. |
| What each seal overwrote, plus a 64th of the table in turn | Chosen. There is one kind of entry and one rule: the first word on a place after the reader's position is right. |

A gateway skips even that when no slot has changed hands since the version asked for. Seals of format 1 change no
names, so a search that starts among them jumps to the first of format 2.

## Old logs

A checkpoint of format 1 has prices and no counts, while a replica that replays the same log from its start could
count. Both must seal the same next step. So nothing is counted under format 1, and at the first seal of format 2
every replica assumes that each instrument with a price of the last 13,300 steps is busy. Junk priced 0 loses its
slot at once, and the rest within a window.

## When the machines are full

Quotes are no longer refused. The leader writes the number of slots that its correlators hold into each seal, so
that replicas with different cluster files agree, and results say how many instruments are left out. My first
version of replay applied that limit and chose again, which could choose other instruments than the cluster had. It
now keeps the cluster's choice for such steps.

## Measured

`bench/slots/churn.py`, single runs on a machine that others kept at a load of 20 to 70. The target was 1.3.

| | Time | Memory |
|---|---|---|
| A year at 1% a day, replay | 1.10 | 1.09 |
| The same, a cluster | 1.05 | 1.10 |
| 100,000 junk symbols, replay | 0.94 | 1.16 |
| The same, a cluster | 0.99 | 1.11 |

I had expected about 1.23 for the year, from the number of pairs alone. I did not profile the difference.
With daily bars no scheme can meet the target, since a delisted instrument really can have edges for 280 days.

## What a seal costs

The [prototype without a leader](leader-or-quorum.md) spent 16 to 26 ms in the book at each close for 40,000
instruments, and 34 to 84 ms for 100,000, where the benchmark showed 2.5 ms for 40,000. A seal went through
the window's ticks in the order of their arrival. Listings, counters and slots each lie in another order, so
every look-up was a cache miss behind another. No step could change, because stored logs are checked by
sealing them again.

| Option | Outcome |
|---|---|
| Prefetching in the old loops | Not measured. It leaves every pass random, and a quote still takes two dependent loads. |
| Working out the return at each quote | Not built. At 3 M quotes a second it divides 75 times for each return that is needed. |
| Ticks in an array by symbol, each with its turn | Chosen. A quote touches one cache line, and a seal runs forwards through its arrays. |

The order of arrival shows in three places only: the order of new listings, of first moves, and of moves
without a slot. Those are few in a settled market, so they alone are sorted by turn. Returns also use 64-bit
division where that is exact, and the passes that can change nothing are skipped.

Three alternating runs on an otherwise idle 8-core VM, with the caches emptied first. Each figure is the
middle one of the three medians.

| | 40,000, before / after | 100,000, before / after |
|---|---|---|
| A seal, ms | 2.9 / 1.1 | 8.1 / 2.9 |
| The worst seal of all runs, ms | 10.3 / 1.7 | 19.3 / 4.2 |
| The first seals, ms | 4.1 / 7.7 | 23 / 22 |
| A checkpoint, ms | 8.6 / 2.4 | 49 / 6.4 |
| Booking a quote, ns | 6.3 / 5.1 | 8.6 / 5.5 |
| Packing a quote, ns | 39 / 33 | 45 / 40 |

The first seals gained nothing, and at 40,000 they may have lost: the runs gave 3.7 to 6.8 ms before and 4.0
to 7.9 after. Until an instrument has its slot, its moves are sorted and travel by name.

**I expected cold caches to bring back the prototype's figures, and they did not.** The old seal took
2.6 to 3.6 ms on that VM, and 3.3 to 7.0 on a shared machine at a load of 30. The prototype's time also
covers adding every price to the book, on a machine busy with its lines, and I did not run it again.

The larger stall was one that I was not looking for. A checkpoint allocated and freed a string for every
name, every 2 s, on the loop that acknowledges quotes. It is now built on an arena, with its columns reserved.

Decoding and unpacking are as they were. They are mostly the varints of Protocol Buffers and zstd, so a gain
there needs [another format](quote-encoding.md).

To check that nothing changed, the old and the new book were given the same 600 random markets, with churn,
disorder, slot limits, new settings, seals of format 1 and restarts. All 81,952 steps, their trails, the
checkpoints and the packed quotes had the same hash.
