# What the search's headline may say

Release 0.2.0 led with "25 times sooner than MECQ, and 9.6 times sooner than the best peer". The seeds were
new, but the standard graphs were those on which the phases and tenures had been chosen, four graphs were
markets, and the first figure was against the weakest peer.

We then fixed a rule for 25 graphs that the search had never met, and ran them once, on a shared machine.
[The result](figures/search.md) is 5.2 against the best peer and 10 against MECQ.

Not all of the fall from 9.6 is tuning. Without the market graphs the old figure was 7.1. The new list has
more easy graphs and a limit of 10 s, not 60. MECQ no longer adds up edge weights of zero, and no peer was
built with a profile. The weakness on the MANN family carried over, and brock800_1 is a new loss.

The figures of 0.2.0 follow. Without AVX-512 their two means were 21 and 8.2.

## On the tuning graphs

Median time to the best known size, from a cold start. A dash means that the median run took over 60 s;
in a ratio it counts as 60 s.

| graph | comove, ms | on AVX2, ms | MECQ, ms | NuMVC, ms | SBTS, ms | MECQ / comove | best peer / comove |
|---|--:|--:|--:|--:|--:|--:|--:|
| brock200_2 | 0.667 | 0.785 | 4.97 | 53.9 | 27.5 | 7.45 | 7.45 |
| brock400_2 | 6.29 | 5.77 | 47.3 | - | 4,930 | 7.51 | 7.51 |
| brock400_4 | 1.38 | 1.23 | 7.69 | 2,280 | 162 | 5.58 | 5.58 |
| brock800_2 | 276 | 377 | 1,650 | - | - | 5.97 | 5.97 |
| brock800_4 | 110 | 186 | 795 | - | 55,300 | 7.23 | 7.23 |
| C1000.9 | 38.5 | 46.5 | 1,580 | 1,670 | 2,660 | 40.9 | 40.9 |
| C2000.9 | - | - | - | - | - | - | - |
| C250.9 | 0.0476 | 0.0488 | 0.389 | 0.201 | 0.293 | 8.19 | 4.23 |
| C500.9 | 4.39 | 4.5 | 49.7 | 58.7 | 43.9 | 11.3 | 9.99 |
| desk-101 | 0.469 | 0.529 | 14.5 | 1,030 | 38.9 | 30.8 | 30.8 |
| desk-102 | 0.115 | 0.143 | 5.94 | 1,040 | 31.3 | 51.8 | 51.8 |
| DSJC1000.5 | 2.25 | 3.9 | 89.6 | 403 | 155 | 39.9 | 39.9 |
| frb30-15-1 | 1.57 | 1.41 | 23.5 | 25 | 15.7 | 14.9 | 10 |
| frb40-19-1 | 20.4 | 31.1 | 1,360 | 236 | 202 | 66.3 | 9.89 |
| frb45-21-1 | 215 | 335 | 16,400 | 1,320 | 5,420 | 76.2 | 6.15 |
| frb50-23-1 | 15,300 | 20,000 | - | 18,700 | - | > 3.93 | 1.23 |
| gen400_p0.9_55 | 1.06 | 0.981 | 45.6 | 22.3 | 0.914 | 42.8 | 0.859 |
| hamming10-4 | 0.0364 | 0.0413 | 0.712 | 55.8 | 0.993 | 19.5 | 19.5 |
| keller4 | 0.00706 | 0.00742 | 0.0265 | 0.241 | 0.0257 | 3.75 | 3.65 |
| keller5 | 0.339 | 0.434 | 8.96 | 14.5 | 5.78 | 26.5 | 17.1 |
| keller6 | 274 | 430 | - | 2,670 | - | > 219 | 9.73 |
| MANN_a27 | 2.78 | 2.27 | 154 | 2.4 | 5.68 | 55.2 | 0.865 |
| MANN_a45 | - | - | - | 30,300 | 17,500 | - | < 0.292 |
| market-101 | 0.427 | 0.373 | 97.7 | - | 37,400 | 229 | 229 |
| p_hat1500-1 | 12 | 16.8 | 639 | 2,090 | 1,400 | 53.5 | 53.5 |
| p_hat1500-3 | 0.11 | 0.129 | 2.14 | 57.7 | 3.27 | 19.5 | 19.5 |
| p_hat300-3 | 0.0229 | 0.0228 | 0.203 | 0.686 | 0.275 | 8.86 | 8.86 |
| san1000 | 23.5 | 44.9 | 16,900 | 243 | 7,480 | 721 | 10.3 |
| san400_0.7_3 | 1.45 | 1.38 | 46.7 | 20 | 17.7 | 32.2 | 12.2 |
| us-2022-02-11 | 0.0615 | 0.0707 | 2.81 | 357 | 3,020 | 45.6 | 45.6 |
| geometric mean | | | | | | **25.4** | **9.64** |

**Where it loses.** SBTS and NuMVC solve MANN_a45, and comove did not in any of six runs. NuMVC on
MANN_a27 and SBTS on gen400_p0.9_55 are ahead by about 15%, which is within the noise, as is the lead on
frb50-23-1. Nobody solves C2000.9. Without the four market graphs the two means are 22 and 7.1.

**Method.** Each solver ran seeds from 1000 up: 201 runs, or fewer (at least 11) once they passed 30 s
together, or until six had failed. Times leave out reading the file and building the solver's own form
of the graph, and include setting up the search.

| Peer | Source | Set-up |
|---|---|---|
| MECQ's PLS | `afkbrb/MEWCat` on GitHub | Unit weights. Its list version on the market graphs, where that is the faster, and its matrix version on the rest. It is written for edge weights, which costs it time here. |
| NuMVC | `fmoessbauer/LibMVC` on GitHub | On the complement |
| SBTS | a copy of its authors' `SBTS.cpp` | On the complement, tenure 10 |

The peers were built with `-O3 -march=native -flto`, and with a profile where that was faster. comove is
the ordinary release build. `us-2022-02-11` is real one-minute data at 15:30 that day, with a threshold
of 0.5 and a proven largest clique of 220. The other market graphs are generated, and named by profile
and seed. Their targets (453, 181 and 257) are the largest that 2 s of search found; the last is proven.
The 12,000-instrument graphs on this page have 1.8 M edges; the `market` profile now gives 2.4 M for
that seed.

```sh
comove gen --profile desk --seed 101 --rate 0 --seconds 21 --start 1800000000 --out desk.csv
comove export graph desk.csv --threshold 0.4 --version 1800000001 > graphs/desk-101.clq
bench/search/compare.py --results out measure graphs/*.clq --targets best_known.csv --seed 1000 \
  --solver comove=build/search_runs --solver 'avx2=build/search_runs --avx2' --solver PEER=COMMAND
bench/search/compare.py --results out report comove PEER
```
