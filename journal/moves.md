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

## A sum of returns is no change of price

At first we kept the sum of symmetric returns, since it is within 0.5 bp of the logarithm for a fall of 8%.
That was the wrong comparison: people read a move as `b / a - 1`, and letting nights in had let in the large
changes, where the three part ways. PRQR fell 74% into 11 February 2022, and its path ended at -11,997 bp. Our
tests "from the table" took logarithms, with 1% to spare, so again they shared the code's assumption. They now
divide two prices, and allow 0.05 bp.

| Option | Why not, or why |
|---|---|
| Convert the sum once, at the end | Right for one step only. Two halvings sum to -133%, which converts to -80% and not -75%. |
| A running product in doubles | Dividing out the step that leaves does not restore the bits, so nodes that started at different times would differ. |
| Multiply over the window for each listed member | Members times window after the close, on the path that has to be fastest. |
| Prices in the step | As above, and stored steps do not have them. |
| **Integer logarithms, summed** | A return `r` fixes the ratio, `(2 + r) / (2 - r)`. What is added is later taken off exactly, and stored steps serve as they are. |

Up to 0.8% a return and its logarithm round to the same integer, so the track pays one comparison for nearly
every return. After the close a group costs one read for each member, a selection and two `expm1`.

The price is precision at the far end. A return is rounded to 10^-7, which leaves a ratio of `k` in one step
uncertain by `k / (8 * 10^7)`: 0.001% at a thousandfold, and about 1% at a millionfold. Under settings of 0.2.0,
which clamp the stored return itself, a move is still that of the clamped returns.

## One member set the group's move

Nights brought splits in too. With XOM halved from 10 February, the seven energy names at 10:00 (threshold 0.7) went
from +96 bp to -856. `--jumps rescale` did not help, because it looked only at bars that make a return. That is
mended, but a live feed has no such flag, and no rule on prices tells a split from a collapse: the week has PRQR's
true fall and CYRN's seventeenfold jump.

| Option | Why not, or why |
|---|---|
| A list of corporate actions | One more feed to be late or wrong, and a true collapse would still set the figure. |
| Drop gaps near a round ratio | Hides a true halving, misses three for two, and makes the member's own path false. |
| A trimmed mean | Needs a share to trim, and for three or four members it is the median anyway. |
| **The median member** | No setting, and linear in the members. It gives +94 bp with the split and without. |

A pair has no middle, and the midpoint would be half the split. So a pair takes the member whose price changed by
the smaller factor, which understates an ordinary pair a little. Groups have three members or more by default.

The median is not the mean with outliers removed. Over the week's 19,300 listed groups the new figure differs from
the old by 12 bp at the median, 47 at the 90th percentile and 464 at most. All 1,950 digests are unchanged. A
member's own path still shows its split, since that is what its price did. The group's path is the median at each
point, so that it ends at the group's move. It keeps the name `mean_path_bp`, which programs read. Paths are worked
out on request, so that of an older release's result ends at the median, beside its stored mean.

Our first test of PRQR looked for it in the groups of the whole market. Whether it is listed there depends on the
search, so the test takes it with two neighbours.

## Lost digits

Ten identical series that are nearly the whole market had a mean correlation of -0.11. The edges were right,
being integers. The figure was a sum of squares less the squares of the mean and the market, and the ratio of
a series to its remainder enters that squared: at 10^8 a double has nothing left. Taking the two out before
squaring costs one pass over the window for each group.

Related names are scanned in single precision, where a ratio of a few hundred is enough to show. Slots
whose remainder is under a sixteenth of their size are now correlated one by one in doubles. Looking for the
same kind, we found it in `export correlations`, which now uses the exact integers for those pairs, and in
the reference itself.
