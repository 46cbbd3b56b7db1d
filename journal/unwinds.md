# Showing a crowded trade as it unwinds

Session 3. In an unwind a crowd's longs fall and its shorts rise, under a market that moves them all more. No view saw that as one group. A prototype
in numpy took out 15 principal components, scaled by the time of day, and linked pairs by the size of their correlation over 20 steps, at 0.65. It found 85% of weak planted
unwinds on the 2023 bars, but 78% on another year's, and raised 14 alerts a day on the 2022 week. The goal was 85% and 95% at 0.5 alerts a day, on data that we cannot see.

All scores are of planted episodes. No real unwind was at hand.

## Where the factors are applied

| Option | For | Against |
|---|---|---|
| Every node applies the table | Nothing more in the log | Each correlator, judge, publisher and replay needs the right table for each place of its window, after retention too |
| **The leader logs the residuals beside the returns** | All others only read another column. History needs no table. | A byte an instrument, and time as it seals |

The second was built. A residual is 0 where the return is. So it needs no symbols or columns of its own, and slots, lists and retention did not change.

## Who fits

| Option | Against |
|---|---|
| The ledger, from a sketch in its checkpoints | The fit would hold up the leader, and a new view would have no past unless every cluster paid for the sketch |
| **Each publisher, from the five days that it remembers anyway; the first write wins** | Fed history runs through a day before the table comes |

So history waits after a day's first step for its table, for 10 s at most. A fed file then has the digests of its replay. The leader asks for a table by writing an empty
one, so "is any view residual?" is decided in one place. Neither alternative was built.

## What each change gains

A model of the view in numpy, with an exact search for the best clique of five. Each row has the lowest threshold that gives the stated rate on the 2023 bars.
"Found" is of 180 weak unwinds. "2022" is alerts a day there at the same threshold, with 2,761 symbols and a fit on two to four days.

| At 0.3 alerts a day | Threshold | Found | 2022 |
|---|--:|--:|--:|
| All of the below | 0.615 | 98% | 10 |
| Correlation about the mean, and not about 0 | 0.630 | 90% | 7 |
| Copies kept in the table | 0.625 | 97% | 10 |
| Returns not capped for the regression | 0.640 | 96% | 2.7 |
| Scaled by the usual size, and loud steps scaled down, as in the prototype | 0.615 | 98% | 29 |
| Scaled by the usual size, and then every step to one size | 0.610 | 98% | 14 |
| Residuals capped at 2 or 4 deviations, and not 3 | 0.605, 0.635 | 97%, 97% | 18, 3 |
| 10 or 25 factors | 0.620, 0.605 | 97%, 98% | 8, 16 |
| A window of 22 or 24 | 0.580, 0.560 | 98%, 98% | 12, 10 |
| 16 or 18 moves needed, and not 13 | 0.610, 0.590 | 98%, 98% | 10, 17 |

- **Correlating about 0 is most of the gain.** An unwind drifts, and Pearson's correlation throws the drift away, with one degree of freedom.
- **Copies matter in a market with funds.** In 2022, ten of 17 alerts were QQQ, TQQQ and SQQQ with two chance neighbours. Without copies, the threshold for one alert a day there falls from 0.695 to 0.660.
  More factors cannot help: what is left of two copies is perfectly anti-correlated, which is an edge too. Regressing each name on a peer would make the peer a false member.
- **The step's own size serves better than the usual size at that time.** It follows the time of day, and also the loud minutes that no calendar has. Once every step has one size,
  the usual size cancels. So it only weighs the samples of the fit, and a firm's own table works from the first step.
- **A wrong turn.** The first runs had cliques of 1.00 at 09:49. A name that had just left the table still counted as moving, with one or two residuals in its window. So moves are counted in residuals.

## The threshold

The program itself, with the rule modelled on its results. Weak unwinds found, and clean alerts a day:

| Threshold | 2023 | 2022, the S&P 500 | 2022, all |
|---|---|---|---|
| 0.62 | 96%, 0.07 | 95%, 0 | 98%, 5.3 |
| 0.64 | 94%, 0.07 | 95%, 0 | 95%, 1.7 |
| 0.66 | 88%, 0 | 95%, 0 | 92%, 0.3 |
| 0.68 | 83%, 0 | 75%, 0 | 87%, 0.3 |

The prototype lost seven points on other data, and raised no more alerts. So the default leans to finding: 0.63. Chance cliques of five grow with the fifth power of the number of names,
so no one threshold suits all markets. In pure noise at 0.66 the largest group has 3 members of 1,000 names, 4 of 3,000, 5 of 10,000 and 7 of 40,000.

With the real rule at 0.63, on five seeds that chose nothing (`bench/unwinds/score.py`):

| | Clean alerts a day | Weak | Strong | Median minutes, weak and strong |
|---|--:|--:|--:|--:|
| 2023, 15 days | 0.07 | 293 of 300 | 300 of 300 | 12, 7 |
| 2022, the S&P 500, 3 days | 0 | 58 of 60 | 60 of 60 | 12, 7 |
| 2022, all 2,761 symbols | 2.3 | 55 of 60 | 60 of 60 | 12, 7 |

The last row misses the goal for clean data, and needs 0.66. With the prototype's own planting and scoring, three seeds gave 55, 58 and 56 of 60 weak unwinds. An unwind of 20 names
raises 1.8 alerts on average, since it first shows as several cliques.

A tester loaded tables that were wrong without a word: a column of row numbers became a factor, and symbols in another style gave no residuals at all, so a rule stayed silent.
Such headings and symbols are now refused, and a rule without factors is interrupted.

## Edges of either sign

The three ways to a graph (sketches, sums of pairs and near pairs) all have bounds that assume a positive correlation. None was changed. Residuals are bytes and the window is short,
so one kernel multiplies all pairs afresh in floats, which hold the sums exactly, and settles each candidate in integers. Its roofline is 0.63 cycles a pair at 20 steps with AVX-512, or 0.2 s at 40,000.

| `bench_unwinds`, one core | 500 | 3,000 | 10,000 | 40,000 |
|---|--:|--:|--:|--:|
| A day's fit | 30 ms | 0.25 s | 1.1 s | 3.3 s |
| The leader's work on a step | 0.02 ms | 0.09 ms | 0.2 ms | 1.0 ms |
| A judge's result, at 0.66 | 0.1 ms | 4 ms | 48 ms | 409 ms |

The leader's work began at 2.3 ms. I guessed at the products with the loadings, and turning them by factor gained nothing. The time was in the factors' own products over the names that
had stopped or begun to move, and in the branches of the median. Gathering the first gave 1.9 ms, on a busy machine, and counting the second in bins 1.0 ms.

Nothing is done before the close. A whole market of 40,000 would need that, or bytes in place of floats, to be answered within 50 ms.

The regression is over the names that moved. A fixed projection would be quicker, but a firm's model has thousands of names that a feed lacks, and then it would leave most of each factor in.
