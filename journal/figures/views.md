# Views

All figures are from [`us_1min_2022`](README.md#data): one-minute bars of 2,761 US stocks and funds over five days.

## How soon a crowd shows

Thirty liquid names are made to move with a correlation of 0.8 from a chosen minute on, at their own
volatility, twelve times a day. The figure is the number of steps until ten of them are in one group of an
emerging view with its defaults. The defaults were chosen on days 2 and 3.

| Days | Steps, median / worst | Within 25 steps | Event within 3 more | Untouched windows with a group of ten |
|---|---|---|---|---|
| 4 and 5 | **16** / 30 | 23 of 24 | 24 of 24 | **0.6%** of 780 |
| 2 and 3 | 16 / 48 | 23 of 24 | 24 of 24 | 0.8% of 780 |

    python3 bench/views/crowds.py close_wide.csv.gz 4 5 0.8 --emerging

## Groups that do not last

A group fails if its market-neutral mean correlation over the next hour is under 0.15. Each cell is of the
ten groups at three times of each day.

| Market-neutral view | First hour | Later | Marked as resting on one step |
|---|--:|--:|--:|
| Plain | 28.7% | 14.0% | 69 of 300 |
| Robust | **2.0%** | **0%** | 3 of 300 |

    python3 bench/views/outliers.py close_wide.csv.gz --market-neutral --robust --effort 0.2

## Moves and events against the prices

The whole week is replayed with `--step 60 --trading-time`, and each event's members are correlated afresh in
numpy. Moves are compared with the table's prices in every 50th version.

| View | Events | Contradicted by the prices |
|---|--:|--:|
| Plain | 17 | **0** |
| Market-neutral | 3 | **0** |
| Emerging | 1, in the afternoon of 11 February | None is an opening bell |

    COMOVE_DATA=FOLDER python3 -m pytest tests/e2e/test_recorded_market.py

## Events by chance, and missed

Each market has five groups of eight among 60 names, at the default threshold. 40 groups change in each way: they form at 0.75, dissolve from it, or fall from it to
a market's level of 0.3. Another 40 stay between 0.45 and 0.7 for 3,000 steps, and their events are false. Each cell is
for normal / heavy tails, which are Student's t with 3 degrees of freedom.

| Window | Horizon | Forms: found | Dissolves: found | Falls: found | False `formed` | False `grew` | False `broke_up` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 300 | 1 | 39 / 34 | 40 / 40 | 40 / 40 | 0 / 1 | 0 / 4 | 0 / 0 |
| 100 | 1 | 40 / 31 | 40 / 40 | 40 / 31 | 0 / 0 | 0 / 0 | 0 / 1 |
| 60 | 1 | 40 / 39 | 40 / 40 | 34 / 27 | 0 / 1 | 0 / 0 | 0 / 0 |
| 30 | 1 | 39 / 39 | 40 / 39 | 19 / 15 | 0 / 0 | 0 / 0 | 0 / 2 |
| 300 | 10 | 25 / 21 | 40 / 37 | 10 / 10 | 0 / 1 | 0 / 0 | 0 / 0 |
| 120 | 10 | 11 / 12 | 37 / 32 | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 0 |

    python3 bench/events/rates.py build/comove 101 8
