# Making a correlation step fast

The target was a step at 4,000 instruments in a 25th of numpy's time to recompute the window.
Everything here was measured on a 32-core AMD EPYC (Zen 5) virtual machine, shared with other jobs at
load averages of 6 to 70. The same program varied by half from minute to minute, so versions were
compared in alternating runs, and figures from different tables should not be compared.

## Where the time was

The first vectorised kernel took 9-13 ms. The guess had been 2.5 ms, on the belief that one core would
move 40 GB/s. A bare loop that adds 1 to every double, with cold caches, gave the real floor:

| Array | Read and write | With prefetch | Read only |
|---|---|---|---|
| 16 MB | 1.6 ms | 1.1 ms | 1.4 ms |
| 32 MB | 2.9 ms | 2.2 ms | 2.9 ms |
| 64 MB | 6.4 ms | 4.8 ms | 5.3 ms |

So the kernel had first to get out of the memory's way, and after that only fewer bytes could help.

## What was kept

Medians of four alternating rounds, AVX-512:

| Version | Step | Rebuild |
|---|---|---|
| Plain: two masks a vector, an error bound for each pair | 13.2 ms | 460 ms |
| Prefetch; one running minimum and one bound a tile; rebuild blocked for registers and caches | 7.5 ms | 301 ms |
| The row's terms copied to locals (GCC reloaded them after every store, despite `restrict`) | 6.5 ms | 271 ms |

Applying flips to a graph misses the cache once a flip, in the mirrored row. Prefetching those took a
stripe of 40,000 instruments from 1.8 to 1.1 ms.

## What was tried and dropped

- **Float32 sums.** The same kernel in single precision, with no repair of drift at all, took 4.3 ms
  against 6.4 ms. To be exact it would also have to refresh a share of the sums each step and settle
  several hundred close pairs from the window, an estimated 0.8 ms. That leaves a gain of about a fifth,
  for an error bound that depends on history and collapses when a crash leaves the window.
- **Putting off the writes.** Reading is nearly as slow as reading and writing (first table), so there is
  nothing to win.
- **Other prefetch distances and hints, four streams at once, huge pages.** None beat the noise on the
  bare loop. Huge pages sped up applying flips at 40,000 instruments by 10-30%, too little for a system
  call in the graph.

## What was worked out and not built

- **Watching only pairs near the threshold.** Most pairs do not flip, but skipping one needs a proof that it
  cannot, and a step with a three-sigma move in both names shifts their correlation by 0.03. On the desk
  market 237,805 pairs are within 0.01 of the threshold, 712,575 within 0.03 and 1,902,908 within 0.08.
  A list good for one extra step thus holds 9% of the pairs, at scattered addresses, and the full pass is
  still needed every other step.
- **Doing most of the step before the window closes.** The same list, made in the idle time, might take
  3 ms off the latency for more work in total. Four stripes take off 3.6 ms (1.3 ms a step) with no new
  code, and the budget from close to screen is 100 ms.
- **Applying a shock by transposing blocks of bits.** Seven million flips take 18 ms one by one, which is
  not late. At 40,000 instruments the same shock would take about 4.5 s for each holder of the whole
  graph. It was built later, for that reason: see [upper-tiers.md](upper-tiers.md).

## Result

4.9 ms: a 26th of `np.corrcoef`, but a 20th of numpy written with care (a 33rd and a 28th on AVX2). The
kernel is 82% of the step and runs at the speed of the bare loop.

Replay is bound by the search. The first run at full rate reached 18.5 times real time, on a machine at
load 30-70; with a hundredth of the search budget and the stored returns it took 3.0 s in place of
17.3 s. Cutting the default budget was rejected: over 60 versions, three tenths of it found the largest
group 54 times and the full budget 59, against a search ten times as long. A faster search and a quieter
machine gave 44 times real time.
