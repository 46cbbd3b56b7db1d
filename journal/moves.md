# A move is that of the prices

## The problem

A return is dropped when the quote before it is too old, so that a night cannot tie unrelated stocks
together. A group's move and its chart were sums of the same returns, and so left out every night and
halt. On the US week in trading time we compared each listed group's `return_bp` with its members' prices:
1,292 of 16,490 had the wrong sign in the plain view, and 1,817 in the market-neutral one. Twelve names
that were halted and reopened 8% lower read about 0.

Nothing had caught it because the reference was written from the manual, and the manual said `sum(r)`.
Both agreed with each other and neither with the prices. The new tests take the move from the table.

## What a step carries

| Option | Why not, or why |
|---|---|
| Each instrument's price | A move is then one division. But a step would be several times its size, every second, for a figure that only listed groups need. |
| Gaps in `returns`, with a bit that keeps them out of correlations | Every reader of returns, ours and other people's, would have to learn the bit or silently get wrong graphs. An instrument with only gaps would need a slot. |
| **A list of symbols and gaps beside the returns** | Nothing that decides a graph changes, so digests cannot. It is empty on a liquid market. |

The tape keeps them by the symbol's hash and not by column. We had first meant to use slices, but a thin
market has thousands of names that only ever gap, and giving those columns would have diluted the dense
arrays that the correlators read.

Each track keeps a running total for each slot, in eight bytes that were padding. That took the sums out of
`GroupStatistics`. CPU time of `Tape::push` at 40,000 instruments, median of 20 on a loaded machine: 0.9 ms
with no gap, 1.3 ms with 2,000, and 4.8 ms when all gap at once, which happens once a morning.

## Steps that take no place

In trading time the first bar of a morning has gaps and no returns, so it takes no place. Our first plan
held its gaps for the next place. Then the opening bar's own result lacks them, and a tape that starts at a
window's first place has not seen what came just before it, so two nodes would disagree. They are kept
with the place *before* instead. A move is then simply everything since the window's first version, and
leaves the window with the last minute of the day before.

## Forgotten instruments

An instrument is forgotten after a window without quotes. Without trading time that is every night, and
inconsistently: the first seal of the morning takes its quotes before it forgets anybody, so the names of
the first minute would have had their gap and the rest not. Keeping them listed would have changed
`instruments`, and made a churning feed sort 262,144 listings at every seal. So the book keeps only a hash and
a price for each, in two generations of 131,072.

Replicas must agree on that table, and a checkpoint of format 2 does not have it. So a seal of format 2
leaves it empty. We tied this to the record's format and not to a flag in the settings, as `whole_returns`
is, so that an upgraded cluster is right without anybody applying settings.

We kept the sum of symmetric returns, and did not go over to logarithms. They differ by 0.5 bp for a fall of 8%.

## Lost digits

Ten identical series that are nearly the whole market had a mean correlation of -0.11. The edges were right,
being integers. The figure was a sum of squares less the squares of the mean and the market, and the ratio of
a series to its remainder enters that squared: at 10^8 a double has nothing left. Taking the two out before
squaring costs one pass over the window for each group.

Related names are scanned in single precision, where a ratio of a few hundred is enough to show. Slots
whose remainder is under a sixteenth of their size are now correlated one by one in doubles. Looking for the
same kind, we found it in `export correlations`, which now uses the exact integers for those pairs, and in
the reference itself.
