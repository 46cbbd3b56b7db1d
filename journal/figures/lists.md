# List views

## From close to screen

One machine of 32 EPYC cores with AVX2 runs the cluster, the `desk` market with fat tails, and 2,000 screens with two connections each, without TLS.
The 1,000 lists have 100 symbols in the median, and 102 million pairs. This is one run, of 14 windows for each phase and 60 for the morning.

    python3 bench/end_to_end/firm.py --gen='--tails 4' --seconds 14

| Milliseconds | p50 | p99 | Worst | All nodes' cores |
|---|--:|--:|--:|--:|
| No list views: the screens watch the whole market | 16 | 23 | 29 | 2.6 |
| 400 views, while 600 more are made in a minute | 50 | 89 | 124 | 5.0 |
| 1,000 views, with 30 changes a minute | 72 | **117** | 128 | 5.6 |
| One of the two judges is killed, and returns | 67 | 184 | 249 | |
| The market crashes | 79 | 125 | 136 | 5.8 |

- **The p99 misses its goal of 72 ms,** which is twice the floor: 26 ms for the bare path to 2,000 screens, and 10 for a prototype's work after the close, spread over all cores.
- No version was skipped, and none came later than the goal of 250 ms. The views cost 3.0 cores, and the goal is 3.
- A new or changed view's first result came within 0.9 s, and in the morning after 35 ms in the median.
- The second implementation recomputed 80 sampled results from the exported quotes, and agreed with all.

With `--dump FOLDER`, the same views can be timed in numpy with igraph, as below.

## The engine alone

Times are of one Zen 5 core, for one copy of the views and one version of that market, on a machine that was overloaded throughout.
The lists have 20 to 2,000 symbols, 200 in the median, and 113 million pairs. Half of the views are plain, and most have a window of 300.

| Milliseconds: median (range) of ten versions | Before the close | After it | Half of the views are done |
|---|--:|--:|--:|
| comove | 1,033 (830 to 1,241) | 1,349 (934 to 1,490) | 229 |
| The floor, at the same time: a prototype that gives only the groups' members, for a like mix | 508 | 351 (331 to 416) | 18 |
| numpy on OpenBLAS, the graphs alone, once | | 7,900 | |
| igraph's ten largest cliques, from 143 of the views. 22 were stopped after a second. | | over 197,000 | |

Other runs took 2.0 to 2.9 s a version, which is about 2.8 times the floor. A view's second judge stands by, for 50 ms a version in all, and packing takes 60 ms.
So **the engines of both judges take 2.1 to 3.0 cores together**, against a goal of 3. To cover for a lost judge takes 2.5 s for all the views.
One copy holds 2.2 GB, and fills its windows in 6 to 8 s. A packed result has 1.5 KB.

The first group was proven largest in 97% of the results. numpy found the same number of edges in all 1,000 views, and
igraph the same size of the first group in all 122 for which it found one.

    bench_lists --dump FOLDER
    OPENBLAS_NUM_THREADS=1 OPENBLAS_CORETYPE=SkylakeX bench/lists/independent.py FOLDER

The script needs Debian's `python3-igraph` and `libopenblas0-pthread`.

## One view, and its estimate

A view is admitted by an estimate, which is fitted to these runs. Unless stated, the window is 300 and the threshold 0.4.

| Symbols | View | Milliseconds | Estimate | MB | Estimate |
|--:|---|--:|--:|--:|--:|
| 20 | Plain | 0.17 | 0.18 | 0.3 | 0.5 |
| 100 | Plain | 0.74 | 0.63 | 0.8 | 1.0 |
| 500 | Plain | 3.3 | 3.2 | 2.9 | 3.0 |
| 2,000 | Plain | 26 | 26 | 13 | 13 |
| 10,000 | Plain | 339 | 311 | 140 | 141 |
| 1,000 | Robust | 8.9 | 8.9 | 6.0 | 5.8 |
| 1,000 | Robust, window 20 | 9.4 | 8.4 | 2.9 | 2.4 |
| 1,000 | Emerging | 4.4 | 10 | 6.3 | 6.7 |
| 1,000 | Market-neutral, horizon 30 | 9.7 | 11 | 7.6 | 7.0 |
| 1,000 | Threshold 0.1 | 9.4 | 11 | 6.0 | 5.8 |
| 1,000 | Market-neutral, threshold 0.0001 | 14 | 13 | 6.3 | 5.8 |
| 1,000 | The same, window 3,000 | 46 | 53 | 40 | 38 |
| 1,000 | Window 3,000 | 23 | 30 | 37 | 38 |
| 100 | Robust, window 3,000 | 2.1 | 2.4 | 5.5 | 7.3 |

    bench/lists/odd_views.sh build/bench_lists
