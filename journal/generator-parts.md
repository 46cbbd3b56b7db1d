# Playing one market from many producers

Each `gen --part` made the whole market's quotes and dropped those of the other parts. Together with a
producer's other work, that stopped a feed near 6 million quotes a second however many parts ran, and a
log that takes more could not be measured.

## The options

The plain cure is a stream of random numbers for each instrument or each part. A part then costs only its
own quotes. But every seed would name another market, and old and new releases are timed on one input.
With a stream for each part, the market would also depend on the number of parts. We did not build it.

The stream is SplitMix64, whose state is a counter, so any number of draws can be skipped with one
addition. What seemed to forbid skipping is that a quote takes two or three draws, depending on whether
its instrument has had its closing quote in this second. But the lottery of instruments is sorted, and
instruments close in order. So "has closed" is a comparison of the ticket with one bound, and "is mine"
is one bit in a table of 32 KB. A part walks the whole stream with one draw and no branch for each
quote, notes the stream's state at its own, and makes only those. Times are drawn by a quote's place in
its millisecond, which the walk also gives.

Cores used by one part of `world` at 30 million quotes a second, generating alone, on a loaded 32-core
AMD EPYC (Zen 5) VM:

| Parts | 1 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|
| Before | 0.89 | 0.84 | 0.74 | 0.79 |
| After | 0.90 | 0.35 | 0.25 | 0.21 |

That is about 25 ns for a quote of its own and 6 for another's. So it does not scale for ever: at 100
million a second, the most that `--rate` takes, each part spends over half a core on the walk. Files
and `--truth` were compared with 0.3.0's for seven mixes of profile, rate and part, and were the same byte
for byte.

## A stall at each close

The model's next second is drawn for every instrument, since all share one stream, and takes some 5 ms at
100,000. It was drawn just after the last quote of a second, which is the worst moment: the next
quotes are those that let the window close, and they are timed from when they were due. In a market of
8,192 instruments or more, the next second is now worked out on a thread while this one is played.
