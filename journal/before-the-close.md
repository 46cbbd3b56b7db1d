# What a correlator does before the close

## The problem

Release 0.2.0 kept an exact sum for every pair, in 8 bytes, and went over all of them after each close.
At 40,000 instruments that is 6.4 GB and about 650 ms of one core for each of the two copies. The goal
was both copies on five machines of eight cores, in about 3 GB, with the flips leaving 25 ms after the
step arrives. A crash was to take about 200 ms. The graph had to stay exact.

299 of a window's 300 returns are known a second early, so it seemed clear that the answer was a list,
made before the close, of the few pairs that the last return can flip. We built that twice, and chose
something else.

Unless a figure says otherwise, it is from a virtual machine with eight Zen 5 cores that ran only these
tests. Its host is shared, and the same program varied by a fifth from run to run. The market is the
generator's, with seed 77 and Student's t with 4 degrees of freedom.

## What the prototypes had said

These are prototype figures, for all of `stress` with normal returns on one core.

- Pairs that a step of up to z standard deviations could flip were counted, not listed: 1.8, 2.5 and
  4.1% for z of 2.5, 3 and 4. Louder rows were 1.0, 0.2 and 0.01% at the median.
- A screen of each band once in 16 steps, with sums for only the 11.6% of pairs near the threshold,
  took 557 MB, 136 ms before the close and about 194 ms after it. It wrote no flips.

## The three designs

**Dense sums with a hot list.** The exact sums move on before the close, and that pass lists the pairs
at risk. After the close only the list is tested, and all pairs of the instruments that turn out loud.

**Screening.** The same list comes from a 16-bit matrix product over the 299 known returns, made afresh
at every step. Nothing is kept, so there is no rebuild, and a new cap or holder costs nothing.

**A byte for each pair.** Every ninth step a pair's correlation is computed in floats, and its distance
from the threshold is kept as a tiny floating-point number. Each step adds the few returns that have
entered and left since, for every pair, without writing anything back. There is no list and no loud row.

All three settle doubtful pairs exactly. The first two are in `experiments/before_the_close`, which runs
the third beside them and compares every step's flips. None differed. One of five stripes of `stress`, on
one core, over 300 steps, with three such runs sharing the machine:

| | Memory | Before the close | After: p50 | p99 | A crash |
|---|---|---|---|---|---|
| Dense sums, z = 4 | 1,305 MB | 131 ms | 34 ms | 61 ms | 3,149 ms |
| Dense sums, z = 3 | 1,294 MB | 134 ms | 40 ms | 106 ms | 1,837 ms |
| Screening, z = 4 | 50 MB | 494 ms | 59 ms | 102 ms | 3,720 ms |
| **A byte a pair** (range of the three runs) | 160 MB | 54-55 ms | 51-52 ms | 72-94 ms | 400-679 ms |

Each also needs 20 MB for the edges and 100 MB for two copies of the returns. At 4,000 instruments, where
14% of the pairs are on the list and not 3%, the times after the close were 6.7, 9.9 and 4.2 ms for dense
sums, screening and the byte. The lists' crash figures are unfair to them, as they handle each flip by
itself. Screening's floor is its full product, about 490 ms.

Dense sums are the quickest after the close at 40,000, but need 13 GB for both copies. Screening needs the
least memory. Yet it was no quicker than going over every pair, since a listed pair costs a gather and a
loud instrument a whole product, and fat tails make 1.5% of them loud at the 99th percentile. It also does
five times the work in all, which a replay has no idle time to hide, and that grows with the window.

We chose the byte. Its cost hardly depends on the data, its memory can be stated in advance, and one
piece of code serves a live cluster, history and replay.

## Why one byte is enough

Only pairs near the threshold need precision, and a pair that is near it now was near it a few steps ago.
So the byte is a float of the distance, with three bits of mantissa. A pair 0.01 away is known to 0.0005,
and one 0.4 away to 0.016, which is plenty until a crash. Then some millions of pairs are settled exactly,
and a block that would need too many is computed afresh.

We worked out, and did not build, a running sum in 16 bits. It needs less arithmetic, but twice the
memory, and a write for each pair: a bare loop read a machine's share in 7 to 9 ms, and rewrote it in 10 to
13. Its error also grows with every step. The byte is never added to, so its bound is a short formula
(`anchor.cpp`), in which an outlier that has left simply makes its own pairs doubtful.

We took out each part of that bound in turn, and a test failed each time. The rounding of the long product
needed a made case, in which 3,000 small products are each lost against one large one. Random near-ties
had not caught it.

## Tuning

Times are for the same stripe, after the close.

| Change | Effect |
|---|---|
| The first working version | 71 ms, and 96 ms before the close |
| Prefetching the series in the long product | 66 ms before the close |
| Huge pages; listing the few flips in place of transposing every word | 56 ms, and 54 before |
| Renewing every third step, not every ninth | 48 ms, but 176 before: dropped |
| Renewing a block on the spot above 1 doubtful pair in 12, not 1 in 32 | A crash went from 1,293 to 617 ms |

A robust view changes about one cap in a hundred at each step, and those series' pairs need new bytes.
Pair by pair, that took a stripe of `market` from 13 to 34 ms, and in batches of four by four to 18. An
emerging view took 59 ms until we saw that its long window matters only for pairs that are linked in the
short one. Those are so few that each is settled exactly, and it now takes 24 ms. These figures are from
a heavily shared machine.

## Wrong guesses

- We meant to prepare on a thread of low priority. A step would then have to wait for a starved thread
  to let go of a block. Starting 200 ms after the flips have left, one block at a time, needs no locks.
- On three machines of four cores, with `market`, three views and 2,000 screens, a view took about twice
  as long as in the benchmark, since every other role wants the same cores just then. We gave each
  machine's first copy of a stripe all four threads, and made the second copy nicer by 10. In one run of 60
  windows each way, the graph came at 42 ms in place of 45, but screens had their results at 122 ms in place
  of 123 (p99 182 and 207). A failure would have left the work to a starved process, so we dropped it.
- We expected replay to get quicker at every size. It did at 40,000, but 64 MB of exact sums at 4,000
  instruments were cheap, and a renewal costs in proportion to the window. Replay's correlation there now
  takes more processor time, and much more at a window of 3,000.

## Replay against release 0.2.0

These replays have one quote a second for each instrument and the least search, by the commands in
[the performance page](figures/correlation.md#replay). The two releases gave the same digest for
every version.

| Market | Versions | Wall time | In 0.2.0 | Peak memory | In 0.2.0 |
|---|---|---|---|---|---|
| `desk` | 901 | 6.1-6.6 s | 5.9-6.7 s | 104 MB | 145 MB |
| `desk`, `--window 3000` | 3,601 | 92 s | 86 s | 223 MB | 221 MB |
| `stress` | 361 | 62 s | 75 s | 1.9 GB | 7.4 GB |

The `desk` runs took 55 to 80% more processor time than in 0.2.0, and `stress` 9% less.
