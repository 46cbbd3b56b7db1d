# The arithmetic: exact sums, and a floating-point filter

## The problem

A restarted correlator, its twin that never stopped, and a replay next year on another processor must
all give the same graph. Running sums in floating point do not: they remember the rounding of returns
that have left the window. And the pairs near the threshold are many. In the generator's desk market
at threshold 0.4, 237,805 of 7,998,000 pairs lay within 0.01 of it. A numpy pipeline on log returns
of the same quotes found 881,899 edges where the integer definition has 881,879. Nobody would trade
on that difference, but two copies of a stripe that differ by one edge cannot stand in for each
other, because flips only mean something against the same base.

## Options

| Option | Cost of a step, 4,000 instruments | Verdict |
|---|---|---|
| Recompute the window (numpy) | 97-127 ms here; prototype figures on a Xeon: 72-330 ms, pandas 12 s | No state, but 20 times the work, and unrounded returns would still depend on the BLAS. |
| Running sums in float32 | 4.3 ms against 6.4 ms for doubles in the same runs, with no repair of drift | Needs an error bound that ages, and a second way to reach the exact sum. See `correlation-speed.md`. |
| Running sums in int64 | Not built | Exact, but as many bytes, and AVX2 cannot convert them to doubles for the test. |
| Whole numbers in doubles | 4.9 ms; prototype figure: 4.5-12 ms | Chosen, until memory mattered: see [before-the-close.md](before-the-close.md). |

Returns are clamped to 10^6 and a window has at most 3,000 steps, so every sum is below 3 * 10^15,
which is below 2^53. Doubles are then exact in any order, fused or not.

## Deciding an edge

The kernel computes a margin, `sum - mean*mean - market*market - bar*bar`, from per-instrument factors
that come from exact integers. Its error is below 2^-40 of the root of the two sums of squares. Pairs
inside that bound go to 512-bit integers. The bound is relative to the raw sums of squares and not to
the variances, since that is where digits are lost when the mean or the market explains nearly
everything. It is far looser than it need be, which costs nothing on market data.

It is tempting to think that the exact path is for show. With the bound set to 0, three tests fail: the
two with a correlation of exactly 1/2, and the random one, whose series of -1, 0 and 1 tie with the
threshold by chance. Thinly traded stocks that move a tick at a time look much like those series.

The brute force in the tests projects each series and takes dot products in 1,024-bit integers, so it
shares no formula with the library.

## Windows are values

The obvious design is one mutable window for each view. But a judge needs version V's window while
V+1 arrives, a correlator computes on a background thread, and a replay has sixteen versions under
way. So a `Window` is immutable, and neighbours share their slices. A stripe is told "go to this
window" and works out from the shared slices whether it can slide there or must rebuild. Steps, jumps,
nights, restarts and changed settings are all that one call.

## The digest

It must agree between a file's replay and a cluster that was fed the file with shifted times, in which
instruments may be numbered in another order. So instruments are keyed by a hash of the symbol, zero
returns add nothing, and the version is left out. Edges combine by exclusive or and not by addition: a
flip is then the same operation in both directions, and the hash can be kept up from an edge set
without looking at the graph. The only primitive is the SplitMix64 finaliser, so that a reference
needs no library.

## Meeting when behind

Correlators that each jump to the newest version can miss each other for ever: one computes 10, 13, 16
and another 11, 14, 17, and no whole graph exists. Jumping to the waiting version that is divisible
by the highest power of two needs no messages. In the test, correlators that take from 1.1 to 3.7 s a
version, started at different times, all compute every eighth one.
