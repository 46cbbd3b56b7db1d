# Events that chance does not explain

## The problem

Groups that never changed raised `broke_up` at a horizon above 1 and with heavy tails. When we counted all kinds
with `bench/events/rates.py`, false `formed` and `grew` were five times as common, since a rise had no test against chance at all.
Release 0.5.0 on seeds 101 to 108, normal / heavy tails, in the terms of [the present rates](figures/views.md#events-by-chance-and-missed):

| Window | Horizon | Forms | Dissolves | Falls | False `formed` | False `grew` | False `broke_up` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 300 | 1 | 39 / 34 | 40 / 39 | 40 / 31 | 0 / 9 | 0 / 5 | 0 / 2 |
| 100 | 1 | 40 / 31 | 38 / 40 | 35 / 25 | 2 / 28 | 1 / 14 | 0 / 11 |
| 60 | 1 | 40 / 39 | 40 / 40 | 21 / 16 | 10 / 60 | 5 / 17 | 0 / 16 |
| 30 | 1 | 39 / 39 | 40 / 39 | 3 / 3 | 8 / 55 | 5 / 13 | 0 / 8 |
| 300 | 10 | 25 / 22 | 31 / 27 | 7 / 4 | 1 / 9 | 2 / 9 | 0 / 3 |
| 120 | 10 | 13 / 15 | 30 / 28 | 5 / 4 | 4 / 11 | 5 / 21 | 7 / 14 |

That is 355 false events, and there are now 10. We chose on seeds 1 to 4, and on the US week.

## The standard error

At a horizon `h`, `n` overlapping returns are worth `3hn / (2h² + 1)`. Heavy tails widen the error again, so each member's returns are cut at
a multiple of their mean size. The table has the true spread of Fisher's z over the assumed one, for eight names at 0.55 in 6,000 draws, with that factor applied.

| Steps, horizon | Tails | Not cut | Cut at 3 | 2 | **1.5** | 1 |
|---|---|--:|--:|--:|--:|--:|
| 60, 1 | Normal | 1.03 | 1.03 | 1.04 | 1.06 | 1.07 |
| 60, 1 | Student's t, 3 | 2.33 | 1.44 | 1.27 | 1.20 | 1.14 |
| 60, 10 | Normal | 1.03 | 1.03 | 1.04 | 1.04 | 1.03 |
| 60, 10 | Student's t, 3 | 1.31 | 1.29 | 1.23 | 1.19 | 1.14 |

The cut at 1.5 reads 0.55 as 0.52, and at 1 as 0.49. A rise now needs four such errors, the first figure that we tried. We did not
measure the three changes apart on whole markets.

Four errors left no false event at the default window, but dropped real ones from the US week: bonds that moved on news, and the sell-off of
11 February, have only 2.5 to 4 once their largest moves are cut. Three kept two of the neutral view's three events, and two kept all. So a window of 300
independent returns, which normal chance never lifted in our runs, asks for two. With heavy tails that lets 5 false rises through, where 0.5.0 had 14.

The cut lost one fall of four in `test_partial_break_ups.py`. Our guess was that it had cost significance, but that fall still had 7 to 9
errors. The newest steps also had to lose a third against the window before them, which the fall had long diluted. A clear step down now counts without that.

## Where to withhold `broke_up`

One plan was every view under 100 independent returns. But a window of 30 finds 79 of 80 groups that dissolve, with no false event. So
it is withheld only where even those are mostly missed:

| Independent returns | 18 | 15 | 14 | 13 | 12 | 9 |
|---|--:|--:|--:|--:|--:|--:|
| Found, of 30 that dissolve | 19 | 11 | 13 | 8 | 3 | 2 |

## Chance groups hid falls

A fall to the market's level was mostly missed in a window of 30, though the prices held the evidence. The lists showed why: at a correlation of 0.3, chance lists
triples all the time, and one with two of a group's members counted as that group. So it was never absent for 15 results.

| Option | Outcome |
|---|---|
| The detector passes over small pieces | It changes the events of stored results, unless each result gains a flag. |
| Every view stores all its events, as list views do | It would change `formed` and `grew` too. Not built. |
| **Every result states its break-ups, by the list views' rule: not firm for 15 results** | Chosen. Old results state none and keep their events. The old rule still runs, and adds only what was not stated. |

Absence had also been a filter against chance, so that alone let false events through, and failed `test_event_chance.py`. On seeds 1 to 10, nine of twelve came from the test of
the newest steps. It counted only their own error, though in a short window the steps before them stray as much. It now counts both, and asks for 5.5 errors, which in the default window is the former six.

| Seeds 101 to 108, both tails, all six views | Before | Stated | With both errors |
|---|--:|--:|--:|
| Groups that dissolve: found, of 480 | 422 | 465 | 465 |
| Falls: found, of 480 | 179 | 272 | 266 |
| The same at a window of 30, of 80 | 8 | 36 | 34 |
| False `broke_up`, for 480 steady groups in 3,000 steps | 2 | 8 | 3 |

Asking 5.5 of the longer stretches too ended the last false events at a window of 30, but lost a fifth of its true ones. That window still misses over half
of these falls, and a horizon of 10 most.
