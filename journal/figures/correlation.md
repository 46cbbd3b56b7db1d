# Correlation and replay performance

| Target | Measured | |
|---|---|---|
| 40,000 instruments twice over on 5 machines of 8 cores: flips 25 ms after a step, at p99 | 22 ms, with no other role on the machine | met |
| The same in 3 GB | 3.2 GB | nearly |
| The same in a crash: 200 ms | 200 to 240 ms | nearly |
| A step in a 25th of the time that numpy takes to recompute the window | A 28th, counting the work after the close | met |
| | A 15th, counting the work before it too | **missed** |
| Replay from the log at 20 times real time | 93 times | met |

Figures are from a virtual machine with eight AMD EPYC (Zen 5) cores and AVX-512, on a shared host.
They vary by a fifth from run to run. On a machine that also runs the other roles, a step takes up to
twice as long: [end-to-end.md](end-to-end.md) has those runs.

## How a step is computed

A correlator keeps one byte for each pair of its stripe: the distance of the pair's correlation from
the threshold, a few steps ago. The byte is a small floating-point number, so it is finest near the
threshold.

| When | Work |
|---|---|
| After the close | Each pair's byte and the returns that have entered and left since give an estimate, whose error has a proven bound. Pairs within that bound of the threshold are settled exactly, from their returns. So the graph is exact. |
| Between steps | One thread renews some of the bytes from the whole window: a ninth of them, at a window of 300. With no idle time, as in a replay, the step does this too. |

The correlators of a machine divide its cores, up to eight threads each. A robust view costs about one
and a half plain ones, since each changed cap needs new bytes, and an emerging view about two.

## One stripe at each scale

    build/bench_correlation --seed 77 --tails 4 --steps 300 --profile stress --stripes 5 --threads 4

A step takes one second's returns to the encoded flips of every view, with the caches flushed first.
Each row is one correlator over 300 steps, with fat tails and a threshold of 0.4. In the rows for
`stress` and `world`, a second correlator ran on the other four cores. The crash is one fall of 30
standard deviations, which links over 90% of the pairs in a plain window of 300. Times are in
milliseconds.

| Market | Views | Stripes | Threads | Step p50 | p99 | Before the close | Crash | Rebuild |
|---|---|---|---|---|---|---|---|---|
| `desk`, 4,000 | 1 | 1 | 1 | 3.5 | 5.9 | 2.8 | 22 | 103 |
| | 1 | 1 | 4 | 1.6 | 2.2 | 2.9 | 6.5 | 30 |
| | 8 | 3 | 2 | 11 | 15 | 6.5 | 18 | 231 |
| `desk`, `--window 3000` | 1 | 1 | 1 | 13 | 18 | 5.1 | 47 | 633 |
| `market`, 12,000 | 3 | 3 | 2 | 37 | 42 | 22 | 40 | 412 |
| `stress`, 40,000 | 1 | 5 | 4 | 17 | 22 | 54 | 200-240 | 500 |
| `stress`, `--avx2` | 1 | 5 | 4 | 27 | 36 | 113 | 243 | 497 |
| `world`, 100,000 | 1 | 16 | 4 | 31 | 38 | 101 | 205 | 848 |

The three views are `--views plain,robust-neutral,emerging`, and the eight add
`neutral,robust,short,horizon,high`. Moving the window on, which judges also do, is part of each step:
1 ms at 40,000 instruments. What other nodes pay for the flips is in
[Applying an update](distribution.md#applying-an-update).

A correlator's memory is a byte and a bit for each pair of its stripe in each view, and the window's
returns, of which each view has a copy. One of five stripes of `stress` took 324 MB in a running
cluster, and 430 MB just after it had taken in history. `comove plan` prints what each machine will need.

## One step against numpy

    bench/correlation/against_numpy.sh

This sets an update against a recomputation. comove moves a window of 4,000 instruments on by one
step, while numpy 1.24 on OpenBLAS 0.3.21 computes and thresholds all 300 steps again. The like-for-like
figure is comove's rebuild. Each is the median of five alternating rounds on one core, with OpenBLAS
told which kernels to use. The script needs Debian's `python3-numpy` and `libopenblas0-pthread`.

| | AVX-512 | AVX2 |
|---|---|---|
| comove, a step's work after the close | 3.3 ms | 5.0 ms |
| comove, its work before the close | 2.8 ms | 5.8 ms |
| comove, rebuild from the window | 41 ms | 71 ms |
| `np.corrcoef(x) >= t` | 125 ms | 171 ms |
| numpy, standardised first, one product | 94 ms | 136 ms |
| the same in float32, which is inexact | 52 ms | 75 ms |

## Replay

    bench/correlation/replay_log.sh

The input is 320 s of the `desk` market at full rate: 96 M quotes in a cluster's log. With the search
for ten groups, three replays took 3.4 to 3.6 s, and 13 to 14 s of processor time.

    build/comove gen --seed 77 --tails 4 --seconds 1 --profile stress --history 360 --out quotes.csv
    build/comove replay quotes.csv --in-order --threshold 0.4 --json --effort 0.01

These runs have one quote a second for each instrument and the least search, so that correlation counts
for more. `desk` ran with `--threads 1`.

| Market | Versions | Wall time | Peak memory |
|---|---|---|---|
| `desk` | 901 | 6.1-6.6 s | 104 MB |
| `desk`, `--window 3000` | 3,601 | 92 s | 223 MB |
| `stress` | 361 | 62 s | 1.9 GB |

With `--replay`, the benchmark above gives 5.8 ms for a step of `desk`, and 19 ms at a window of 3,000.

## Against numpy and igraph

    build/comove gen --profile desk --seed 7 --history 0 --seconds 320 --out desk.csv
    OPENBLAS_NUM_THREADS=1 bench/correlation/numpy_replay.py desk.csv
    taskset -c 4 build/comove replay desk.csv --in-order --threshold 0.4 --json

This is the pipeline that a user would write. Both read the same file on the same core, in turn, twice, on a
shared 32-core AMD EPYC VM. The script builds graphs and groups only for the 20 versions that have a full
window, so those stages and the members are counted over them; comove's time is its mean over all 320.
The script recomputes each window, where comove updates it.

| For each second of data | numpy and igraph | `comove replay` |
|---|---|---|
| Read the quotes | 116 to 137 ms | |
| Correlate and build the graph | 1,201 to 1,411 ms | |
| Ten groups, greedily by core number | 192 to 229 ms | |
| Total | 1,509 to 1,776 ms | 79 to 82 ms |
| Members in the ten groups | 871 | 1,290 |

With `--exact` the script uses igraph's `largest_cliques`, which had not finished the
first version when it was stopped after five minutes.
