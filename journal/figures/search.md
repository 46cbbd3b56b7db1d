# Search performance

On public graphs that it was never tuned on, one core reaches the best known clique **5.2 times** sooner
than the best of MECQ, NuMVC and SBTS on each graph (the geometric mean over 24 graphs). It loses on two
and ties on one. Half of them take the best peer under a millisecond; on the other 12 the figure is 4.5.

All figures are from a 32-core AMD EPYC (Zen 5) VM with GCC 12. Other jobs were running, so times are
CPU time unless stated, and the same run can differ by 30%. No seed here was used for tuning.

## How it searches

Three activities take turns, by counted work and never by a clock. A unit of work is about a
nanosecond, or two on the largest graphs. A seed takes the same path on every processor.

| Part | Does | Good for |
|---|---|---|
| Walk | Phased local search (random, penalty and degree phases), with tabu phases between | dense and hard graphs |
| Dives | Grow a clique from a random vertex, and stop once it cannot beat the best | large groups apart from the dense part |
| Core | Drops vertices that cannot be in a larger clique, and packs the rest into narrower rows | faster moves, and proofs on easy graphs |

On a new graph the search repairs its best clique, spends a short tabu phase there, and then goes on
from its repaired current clique with the same penalties, phase and generator.

## Against other solvers

Median time to the best known size, from a cold start. A dash means that the median run took over 10 s;
in a ratio it counts as 10 s.

| graph | comove, ms | MECQ, ms | NuMVC, ms | SBTS, ms | MECQ / comove | best peer / comove |
|---|--:|--:|--:|--:|--:|--:|
| brock800_1 | 2,230 | 1,660 | - | - | 0.744 | 0.744 |
| brock800_3 | 270 | 2,390 | - | - | 8.82 | 8.82 |
| c-fat500-1 | 0.00492 | 0.058 | 5.74 | 0.117 | 11.8 | 11.8 |
| c-fat500-10 | 0.00452 | 0.115 | 3.24 | 0.433 | 25.4 | 25.4 |
| C125.9 | 0.0102 | 0.0346 | 0.104 | 0.0296 | 3.4 | 2.91 |
| DSJC500.5 | 0.139 | 2.66 | 5.46 | 2.22 | 19.2 | 16 |
| frb30-15-2 | 2.11 | 6.75 | 28.2 | 22.2 | 3.2 | 3.2 |
| frb35-17-1 | 67.2 | 1,930 | 192 | 343 | 28.7 | 2.86 |
| frb40-19-2 | 411 | - | 2,130 | 4,030 | > 24.4 | 5.19 |
| frb45-21-2 | 788 | - | 3,760 | 4,700 | > 12.7 | 4.77 |
| frb50-23-2 | - | - | - | - | - | - |
| gen400_p0.9_65 | 0.0787 | 0.423 | 1.34 | 0.255 | 5.37 | 3.24 |
| gen400_p0.9_75 | 0.0738 | 0.249 | 0.532 | 0.192 | 3.37 | 2.6 |
| hamming10-2 | 0.0143 | 1.16 | 0.173 | 0.246 | 81.7 | 12.1 |
| hamming8-2 | 0.00321 | 0.0417 | 0.0309 | 0.0243 | 13 | 7.57 |
| johnson16-2-4 | 0.00185 | 0.00439 | 0.0576 | 0.00272 | 2.37 | 1.47 |
| johnson32-2-4 | 0.00415 | 0.0112 | 0.856 | 0.0145 | 2.7 | 2.7 |
| MANN_a81 | - | - | - | 4,450 | - | < 0.445 |
| MANN_a9 | 0.00201 | 0.00737 | 0.00785 | 0.00212 | 3.66 | 1.05 |
| p_hat1000-1 | 0.0173 | 0.61 | 39.1 | 1.79 | 35.2 | 35.2 |
| p_hat1500-2 | 0.0493 | 0.893 | 71.5 | 2.43 | 18.1 | 18.1 |
| san400_0.5_1 | 1.05 | 22.6 | 14.9 | 35.9 | 21.6 | 14.3 |
| san400_0.7_1 | 0.783 | 53.4 | 5.51 | 322 | 68.2 | 7.03 |
| sanr400_0.5 | 0.264 | 1.9 | 1.93 | 8.03 | 7.2 | 7.2 |
| sanr400_0.7 | 0.182 | 1.69 | 9.08 | 2.3 | 9.3 | 9.3 |
| geometric mean | | | | | **10** | **5.16** |

**Where it loses.** SBTS solves MANN_a81 and comove does not, so the true ratio there is worse than
the one counted. MECQ is ahead on brock800_1, though single runs of both range from under 0.4 s to
over 8 s. MANN_a9 is a tie. Nobody solves frb50-23-2 in time, so it is not in the means.

**The graphs** are the DIMACS and BHOSLIB instances in `dynaroars/npbench` on GitHub, chosen by a rule
that was fixed before any run. Leave out every graph that was used in tuning, and files of 4 MiB or more. Take the
two largest of each DIMACS family, and the first of each BHOSLIB size up to frb50, breaking ties by
name. Most are from the same families as the tuning graphs, so they are new instances and not new kinds.

**Method.** Each solver ran seeds from 1000 up: 201 runs, or fewer (at least 11) once they passed 30 s
together, or until six had failed. Times leave out reading the file and building the solver's own form
of the graph, and include setting up the search. MECQ's first run on MANN_a81 never returned, and counts as a miss.

| Peer | Source | Set-up |
|---|---|---|
| MECQ's phased local search | `afkbrb/MEWCat` on GitHub | Its matrix version, with unit weights. Its sums of edge weights, which are all zero here, were taken out to spare it that work. |
| NuMVC | `fmoessbauer/LibMVC` on GitHub | On the complement |
| SBTS | a copy of its authors' `SBTS.cpp` | On the complement, tenure 10 |

The peers were built with `-O3 -march=native -flto`. comove is the ordinary release build, and used AVX-512.

```sh
bench/search/compare.py --results out --seconds 10 measure graphs/*.clq --targets best_known.csv \
  --seed 1000 --solver comove=build/search_runs --solver PEER=COMMAND
bench/search/compare.py --results out --seconds 10 report comove PEER
```

## Short budgets on a changing market

One searcher, ten ranks, successive versions, ten seeds. Each rank searches the vertices that the
reference's larger groups left, and the reference is the same search with 500 million work. Each cell
is *carried on from the last version / started afresh*.

| Market | Work a rank | Time a rank, µs | Rank 1 matched | Any rank matched | Total size |
|---|--:|--:|--:|--:|--:|
| desk, 4,000 instruments, 10 versions | 50,000 | 69 / 77 | 0% / 0% | 44% / 24% | 96.8% / 95.5% |
| | 200,000 | 225 / 226 | 35% / 20% | 69% / 62% | 99.3% / 98.9% |
| | 1,000,000 | 1,099 / 1,108 | 94% / 94% | 96% / 94% | 99.96% / 99.92% |
| | 5,000,000 | 5,343 / 5,286 | 99% / 100% | 100% / 100% | 100% / 100% |
| market, 12,000 instruments, 2 versions | 200,000 | 310 / 287 | 95% / 60% | 40% / 20% | 95.4% / 83.3% |
| | 1,000,000 | 1,606 / 1,603 | 100% / 100% | 73% / 67% | 98.8% / 98.3% |
| | 5,000,000 | 10,503 / 8,527 | 100% / 100% | 96% / 90% | 99.9% / 99.8% |

Moving a rank to a new version takes another 35-55 µs on the desk market and 100-200 µs on the larger
one. For a single rank, carrying on saves less than half the work, and only at the smallest budgets.
The 12,000-instrument graphs here have 1.8 M edges, which is sparser than the `market` profile's 2.4 M.

```sh
build/search_live versions/*.clq --seed 1000 --runs 10 --work 50000,200000,1000000,5000000
```

## Independent searchers

The `hard` profile (seed 101, version 1800000001) buries a clique of 28 among 4,000 vertices of density
0.5. These figures are from 1,000 [virtual machines](end-to-end.md#method) with one searcher each. Alone,
298 of them found it within 30 s, which puts the mean at 85 s. The run times are exponential as far as
that shows: 5, 10 and 26% had finished where 5, 10 and 25% should have.

They then raced, for one round of 15 s and 22 rounds of 1 s.

| Searchers | Predicted, s | Races won in time | Measured, s | Speed-up | Efficiency | Target |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 84.8 | 358 of 23,000 | 99.9 | 0.8 | 85% | |
| 8 | 10.6 | 292 of 2,875 | 13.0 | 6.5 | 82% | |
| 64 | 1.33 | 164 of 345 | 1.65 | 51 | 80% | 80% |
| 500 | 0.171 | 46 of 46 | 0.174 | 489 | 98% | 70% |
| 1,000 | 0.086 | 23 of 23 | 0.091 | 936 | 94% | |

Sampling error is about 10% at 64, 15% at 500 and 20% at 1,000. So the rows do not differ from one
another, and the target at 64 is met with no margin.

More searchers buy nothing for the largest group of an ordinary market, which one finds in under a
millisecond.

To measure a farm, give every machine the same `--start`, a few seconds ahead on synchronised clocks,
and its own `--machine` number. `report` splits each round into farms of each size and takes the first
finisher of each. A process that starts late has that counted against it. A mean is the time spent for
each success, so rounds that were cut short still count. Long rounds suit small farms, and many short
ones suit large farms.

```sh
search="hard.clq --target 28 --jobs $(nproc) --machine $N"
bench/search/independent.py alone $search --seconds 300 --runs 4 --seed 1 > alone-$N.jsonl
bench/search/independent.py race $search --seconds 60 --start $T1 --seed 10000 > long-$N.jsonl
bench/search/independent.py race $search --seconds 1 --rounds 40 --start $T2 --seed 20000 > short-$N.jsonl
bench/search/independent.py report *.jsonl
```
