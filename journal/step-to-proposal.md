**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# From a step to its window, and from groups to a proposal

## The problem

A judge does three things after the close: it makes each view's window, chooses the groups, and describes them. Once choosing
was to take a millisecond or two, the other two were the larger part. `bench_figures` times them on one thread, after 128 MB of
other work has emptied the caches. Medians in milliseconds, with `--tails 6` (`--tails 4` at 12,000):

| Instruments, view | Members | Window, before | after | Proposal, before | after |
|---|--:|--:|--:|--:|--:|
| 4,000, plain | 950 | 0.15 | 0.12 | 2.1 | 0.71 |
| market-neutral | 330 | 0.15 | 0.12 | 1.0 | 0.48 |
| robust | 960 | 0.53 | 0.17 | 2.1 | 0.85 |
| both | 310 | 0.56 | 0.17 | 0.91 | 0.51 |
| emerging | 60 | 0.90 | 0.25 | 0.38 | 0.14 |
| a window of 60 | 1,240 | 0.14 | 0.10 | 1.8 | 0.57 |
| a window of 900 | 1,200, 1,500 | 0.20 | 0.11 | 3.8 | 1.0 |
| horizon 5 | 820 | 0.27 | 0.16 | 2.8 | 0.92 |
| 12,000, plain | 2,100 | 0.42 | 0.17-0.21 | 5.1 | 1.0-1.3 |
| 40,000, plain | 3,600, 3,800 | 0.97 | 0.43-0.67 | 9.2 | 1.6-2.6 |
| robust and market-neutral | 1,160 | 5.0 | 0.9-1.1 | 3.3 | 0.9-1.1 |
| a crash | 29,000 | 1.6 | 0.5-0.6 | 61 | 12-13 |

Other cores of the machine were busy, and more so in the later runs; ranges are two runs of one build. The first version of the
benchmark emptied the caches between the two legs as well, which is harsher than a judge: that alone is some of the last column's
gain. With the same harsh method the new proposal took 0.96, 2.05 and 10.7, in the three plain cases. In a running judge at 40,000,
the window took 0.6, the draft 1.8 and the encoding 0.2.

The prototype's floor for both legs together was 0.05 at 4,000 and 0.25 at 40,000. **We missed it, by 8 to 17 times.** That prototype's
mean correlations were off by up to 0.004, and it had no `rests_on`, trends or ids. What exactness costs is below.

## The window

**Sums by figure, not by slot.** A slot had a record of 48 bytes, which two scalar passes updated and a third copied into the window.
Now each figure is an array. One pass writes the next window's arrays from the last one's, and the window shares them. The sum with the
market needed 128 bits. Taking the market's return as two digits to the base 2^24 leaves two sums of 64, and every product is 32 by 32 bits.

**Plain loops, compiled three times.** A Highway kernel costs some twenty lines of dispatch, and there are about twenty loops of three lines.
`vectorised()` inlines a lambda into a function for AVX-512 or AVX2, and asks Highway only which to call. Sums of doubles keep a fixed
order and are never fused, so that all processors should give the same bits.

**A robust cap needs two balances, not a histogram.** The histogram was 108 bytes a slot, with two scattered updates and a scan at
every step. A median holds for as long as the returns up to it outnumber the larger ones, and those over half of it the smaller ones.
When one fails the slot is counted afresh, which a new cap needs anyway. By an estimate, one slot in 200 does so at each step.

| Robust and market-neutral, 40,000 | ms |
|---|--:|
| Histograms | 5.0 |
| Balances | 2.3 |
| Prefetching the 300 scattered returns of each recounted slot, several places ahead | 1.4 |
| Reading before the close those that the next step could tip | 0.9-1.1 |

We had guessed that such misses overlap by themselves. They cost about 25 ns each until they were prefetched.

At 4,000 the arithmetic is the small part. Copying 300 places touches 300 reference counts, and the window's id reads 300 hashes, each in
another cache line. `Tape::prepare()` copies the places ahead, and the slots' holders too.

Considered and not built:

- **Sums by column,** which would need no gather and no recount for a new holder. But a burst of junk leaves columns far above the slots, and every window would pay for them.
- **A lazy window,** which adds the newest step whenever a sum is read. It would save 0.3 at 40,000, but the choosing reads every slot anyway.

## The figures

**An exact mean correlation reads every member's whole series.** It is the length of the sum of the members' series, each divided by its spread.
The newest step changes every spread, each by its own factor, so no sum that was made before the close can be corrected by a few terms.
That is 4.3 MB at 40,000 and twice 34 MB in a crash, where the step that the group rests on takes a second pass. One core got 10 to 14 GB/s
from memory here, so this alone is 0.4 ms, or 4.8.

| The pass, at 12,000 | µs |
|---|--:|
| **Eight series at a time, fetching a line of each of the next eight at every line** | 258 |
| The same, with the hint for the outer cache | 294 |
| The next eight fetched whole, before the arithmetic | 296, or 437 with that hint |
| No prefetching | 382 |

**The series are borrowed.** The statistics kept a copy of likely members and shifted it at every step, and a wrong guess cost 300 misses a member:
55 ms for a first version at 40,000, and 236 as a crash entered. The choosing holds every slot's series side by side anyway, as of the last window.
So there is no guess any more, and one way less to hold a window. Where nothing is held, as in `replay`, the members are copied for the one draft:
9 ms at 40,000, about what the old way took in all. Either way the sums are added in the same order.

**`rests_on` uses the same pass.** It fitted every member again without the loud step. Now that step is taken out of the exact integer sums, which gives the new weights.

**Warming up has a shortcut.** It read returns at random until a third of the members had traded in each stretch. Two counters a slot say whether it has ever stood
still for as long as a stretch. Only the other members are read.

**Trends still use the newest window.** Using the previous one would have moved them before the close, but delayed every event by a version. Their samples are
read ahead instead, with the eight next in line. They are the largest item at 4,000, some 0.2 ms. Halving the passes of a fit gained little.

## Names

Members were sorted by name, and hashed twice: once for ids, once to find their slots. Now the order of all names, and the last result's members as slots, are
made before the close. Sorting is a bitmap of ranks, and overlaps are counted in an array. A group writes its names over those of the group that it succeeds.
If a member's slot has a new holder, or another judge's result came first, all that is made again, or the draft is named by its text as before.

The result was copied twice on its way out, and is now only encoded. We kept `wire::Result` as the draft's form. Writing its bytes straight from slots
would save perhaps 0.3 ms at 40,000, but every reader of a draft would need a second type.

**The allocator had a third of the time.** The thousands of names of a freed result wait in glibc's fast bins, and the first large allocation after the close joins them up.
With `M_MXFAST` at 0 that happens as they are freed: 0.68 to 0.54 ms at 4,000, in one pair of runs.

## Checks

Of 430 results in eight kinds of view, 423 were the same to the byte before and after. The other seven had a group of over 4,096 members, which is summed in pieces, and its
mean correlation differed by at most 7e-15. Replays of a recorded week in three views give 0.4.0's digests, edges and counts for all 1,950 versions.

A test that drafts with and without preparation found one fault: a trend's copy of a slot outlived its holder's leaving and return, so figures depended on what had been prepared.

## What is left

At 40,000, in µs: the pass 400, other reads of members 270, names 310, trends 220, the rest of a draft 150, encoding 190. Nearly all of it is waiting for memory.
A rehearsal a few milliseconds before the close would warm the caches, and was not tried. In a crash, guessing the loud step from a sample would save the second pass.
