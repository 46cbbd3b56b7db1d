# Fewer cycles for a pair

Times are processor time at `stress` (800 million pairs of 300 places), on one thread of an Intel Xeon virtual machine with AVX-512 and AMX, while builds kept its other cores busy.
`bench_correlation --seed 77 --tails 4 --profile stress` and `arena_crash --seed 4471 --tails 4` repeat them. Every way gave the same edges and groups.

## The problem

A calm step cost a correlator 0.5 s after the close and 0.6 s before it. As a crash entered, settling doubtful pairs added 1.7 s. All blocks then fell due at once, and
five versions later the step itself had to renew them, which takes 5 s. On AVX2 the judge's sweep was 2.4 s.

The roofline of all pairs afresh is 240 G products: 3 s in floats, 1.5 in 16 bits, 0.75 in bytes with VNNI, and 0.2 in `bfloat16` on a matrix unit.

## Kept

| Change | By itself |
|---|---|
| A cell has three bits of exponent and four of mantissa, where it had four and three. Its finest steps were wasted, since one step moves a pair further. Doubtful pairs are summed four at a time. | Settling took 3.7 s for 4.1 over 22 steps, and the step into a crash 2.7 s for 4.2 of wall time. We had hoped for a quarter, but settling waits for memory. A window of 3,000 pays: 28 ms a step for 24 at `desk`. |
| A block that a crash has worn is renewed only in spare time, or at its usual turn | Whole results no longer rise to 1.3 s five versions after the entry. |
| On AVX2 the sweep adds products of bytes up in 16 bits, with two instructions for four. Sums may wrap, since the rounding keeps each run of 64 places shorter than the root of 2^15. | The entry took 1.8 s for 2.4. Inlined, the compiler spilled the sums, and it took 2.0. |

`--avx2` had done nothing, since Highway's `DisableTargets` did not change the dispatch here. The manual's older row for it may share that fault.

## Not kept

`experiments/quicker_pairs` has both.

**All pairs afresh on AMX,** in `bfloat16`, with no cells at all.

| | Sketch | AMX |
|---|--:|--:|
| A calm step: after the close, and before | 0.5 s, 0.6 s | 1.3 s, none |
| A rebuild, wall time | 11 s | 3.3 s |
| Memory | 1,235 MB | 481 MB |
| The judge's entry, with the sweep's bytes on AMX | 0.58 s | 0.44 s |

We had expected 0.4 s a step. A patch of 32 by 32 pairs took 350 ns at best, which is that. But mostly it took 1,300, in a bare loop too, presumably while the core's sibling was busy.
So it doubles a calm whole result's time on a shared host, and the quiet machines that we could time have no AMX. It is worth another try on Intel cores of one's own.

**Renewing cells from 16-bit series.** Renewal fell from 23 s to 14 over the run. But the rounding is as coarse as the finest cells, so settling doubled, a calm step after the close took 570 ms
for 530, and a window of 3,000 took 43 ms for 28. It moves work from before the close to after it.
