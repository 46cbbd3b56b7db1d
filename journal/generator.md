# The synthetic market

Figures are from a 32-core AMD EPYC (Zen 5) VM shared with other jobs. The current tables are in
[figures/files.md](figures/files.md).

## Closing prices first, quotes second

A new cluster needs five minutes of history before it shows groups. At the stress rate that is 900
million quotes: five minutes at the rate that the cluster is built for.

The obvious generator moves a price at each quote. Thinning it changes the correlations, since a
quiet instrument's last quote lags the close, so history and live data would be different markets.
Instead a model picks each instrument's closing price for each second. One quote a second states it,
and the other quotes wander toward it or vary its spread. History is the closing quotes alone: 12
million for stress, made in 0.6-1.1 s. The returns are then the same at any rate, with any bursts and
over any number of lines, which a test asserts, and analysis can run at `--rate 0`.

The price is realism in one respect: there is no stale-quote lag, so the market cannot show what a
longer horizon gains on thinly traded names. Tick rounding is there, and does weaken the
correlations of cheap stocks.

## Densities

A prototype with market loadings uniform in 0.25-0.75, 11 sectors and 66 industries measured a
density of 0.14, 242,000 pairs within 0.01 of the threshold, 25,000-40,000 flips a second and a
largest clique near 550. We kept that shape and tune only the top loading.

| Profile | Top loading | Density (target) | Flips a second (target) |
|---|---|---|---|
| desk | 0.73 | 0.11 (0.1) | 32,000-38,000 (30,000) |
| market, first try | 0.68 | 0.035-0.038 (0.05) | 153,000-165,000 (150,000) |
| market | 0.695 | 0.045-0.049 | 182,000-199,000 |
| stress, first try | 0.61 | 0.009-0.014 (0.015) | 578,000-819,000 (600,000) |
| stress | 0.62 | 0.012-0.017 | 700,000-997,000 |

One knob cannot hit both targets, so we matched the density and accept more flips: the heavier load.
Within a run the density moves by a factor of two or more, as the market factor's own variance over
300 seconds wanders. A short benchmark should name its seed.

## Planted groups

Members share an extra move of two standard deviations for 300 s. With half the window under it,
they should correlate at about 2/3, so `--truth` claims a clique from 150 s after the start to 150 s
after the end. The weakest pair that numpy found in any such span was 0.508.

Our first size for desk, 60 to 91 members, was a wrong guess: on a live cluster the tenth group had
48 to 66, so a small planted group could miss the list. At 85 to 130 members, replay ranked every
planted group seventh or better in all 855 group-versions of each of two seeds.

## A market that is hard to search

The prototype found ordinary markets easy for local search. We reasoned, without building it, that
equal loadings would not be enough: over 300 returns, luck still gives each instrument its own
sample loading, the lucky ones form a large clique, and a planted group large enough to beat it
would stand out.

So `hard` removes the luck. Each instrument's own moves repeat every 300 s and are made exactly
uncorrelated with the market's. The typical pair sits on the threshold, and the density is 0.500.
The best natural cliques that search finds have 23 to 25 members. A buried group's members get
nearly orthogonal moves, which puts each of their pairs just over the threshold and leaves their
degrees ordinary: from 1 below the mean to 25 above, where the standard deviation is 55. A tenth of a
percent of fresh noise keeps 20,000 edges a second flipping.

| Buried size, margin | Seconds for one core to find it, a seed each |
|---|---|
| 32, 0.013 | 8, 28, 67, 79 |
| 28, 0.015 | 18, 31, 149, 161, over 480, over 480 |

We kept 28, and widened the margin because the weakest pair had come down to 0.402. These times are
for phased local search alone. With tabu phases and dives added, one of the same six graphs fell in
20 s and five held out for the 100 s allowed. The market is built for a window of 300 and a
threshold of 0.4, and we have not measured it at other settings.

At first one group was buried at a time, for 300 s, and took shape over its last few seconds. That
gave one sample of an exponential time for five minutes of a whole farm, and no sharp moment to count
from. Now 40 groups hold their orthogonal moves all the time, and what they share is two jumps. While
half the members take a jump the other way, the group is two cliques of 14. So one forms every 15 s,
in a known second, and eight are there at once. The times above are from before that change;
[the farm's figures](figures/farm.md) are from after it.

## Starting again on a used log

A restarted generator begins from its first prices. The jump from the last run's would be a return
shared by every instrument. In the test for this, 200 instruments went from 3,083 edges to 9,114.
Making prices a function of the wall clock would avoid it, but a seed would no longer name one
market. So a new run stays silent until the old prices are too stale to give a return, 12 s by
default, while its heartbeats keep versions coming.

## Latency from when a quote was due

Timing from the call to send would hide a stall, since a blocked sender sends nothing to time. The
pacer keeps to the quotes' own times and measures from them. Before it goes live it sends what fell
due while history was being stored, and waits for that, up to six times, so that the backlog of a
start does not count as latency.

## Names

Tickers of random letters spelled a rude word in the first planted groups that we looked at. Names
now come from set parts, and tickers are a first letter and consonants.
