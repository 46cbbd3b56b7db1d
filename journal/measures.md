# Robust and emerging views, and calibration

## The problem

Tried as a desk would on recorded minute bars, a five-minute window needed some 200 steps to show a new
crowd, and a quarter of the groups in a day's first hour were gone an hour later. A numpy prototype gave
these leads (prototype figures, market-neutral):

| Returns | Groups that fail: first hour | Later |
|---|--:|--:|
| Plain | 25% | 11% |
| Capped once, on entry, by the steps before | 27% | 13% |
| Signs only | 9% | 0% |
| Capped at 4.5 times the window's median size | 3% | 0% |
| Capped at 3 times that median, rounded up to a power of two | 3% | 0% |

| View | Steps to ten of thirty, at 0.7 | At 0.9 |
|---|---|---|
| Window 300 | 245-272 | 165-192 |
| Window 60 | 46-52 | 42-47 |
| Exponential weights, half-life 30 | 67-79 | 49-61 |
| 0.7 over 20 steps, under 0.3 over the 300 before | 20-49 | 15-19 |

## Robust

We took the rounded median. It needs only a count of returns for each power of two, and a cap that changes
is handled as a slot that has a new holder.

The prototype's market was the sum of the capped series. That is ruinous to keep up: one instrument's new
cap changes the market at every step of the window, and so every other instrument's sums. The plain sum
lets one misprint among 50 names swamp the market. So we cap each version across instruments, at 4 times
that version's rounded median. It depends on one version alone. We expected to pay for that in quality,
and did not: 2.7% in one run and 3.3% in another, and 0% later, against the prototype's 3% and 0%. The factor 4 was the first that we tried.

## Emerging

Tuned on days 2 and 3. The untouched share is from `replay`; the delays are from a small numpy model of
the 30 planted names, 24 plantings each.

| Window | Threshold | Neutral | Robust | Untouched windows with ten | Largest | Delay: median / worst |
|--:|--:|---|---|--:|--:|---|
| 20 | 0.7 | no | no | 18.1% | 88 | 19 / never |
| 20 | 0.7 | no | yes | 14.9% | 24 | 19 / never |
| 20 | 0.7 | yes | no | 4.0% | 94 | 15.5 / 20 |
| 20 | 0.75 | yes | no | 3.1% | 79 | 18.5 / 21 |
| 24 | 0.7 | yes | no | 3.5% | 80 | 17.5 / 23 |
| 24 | 0.65 | yes | no | 4.6% | 95 | 16.5 / 23 |
| 20 | 0.7 | yes | yes | 1.3% | 16 | 16 / 20 |
| 24 | 0.65 | yes | yes | 1.3% | 19 | 17 / 23 |
| 24 | 0.7 | yes | yes | 0.8% | 14 | 18.5 / 23 |
| **20** | **0.75** | **yes** | **yes** | **0.8%** | 13 | 18 / 21 |

We had meant `emerging` to bring only a window and a threshold. No setting without both of the other options
came under 2%, so it brings those too, and either can be turned off. The price is that a crowd which is
half of a small market is partly taken for the market.

On days 4 and 5 the chosen defaults gave a median of 16 steps and 0.6%. One planting of 24 took 30 steps. We
left it, since tuning on it would have spent the days that we report on.

## Events

The existing rule waits for 15 results, which is most of a crowd's life in this view, and it would have
called every crowd's ageing a break-up. So an emerging view raises `formed` at once at ten members. Our first
version of that raised 30 events for two planted crowds on the `desk` market: a forming crowd is several
disjoint cliques that trade members every step, and each looked new. A group is now compared with every
recent crowd that shares any member with it, and the same run raises 7.

## A group that rests on one step

The test leaves out the step in which the members moved most together, and asks whether the mean
correlation falls under the threshold and by over a third. The threshold alone would mark nearly every
group of three, which sits just above it. The first version left out one return and passed its unit test
with a shared jump. It failed the first test with a real misprint, which is two returns, there and back.

## Calibration

Chance is measured by shuffling each instrument's returns within the window. We considered circular
shifts, which keep each series' own autocorrelation, but with a horizon of 60 a third of the pairs would
be shifted by less than the horizon and keep their link.

We had assumed that some threshold and horizon would make the Indian ticks useful at a window of 300. None
does: at every horizon the sound graphs have almost no edges. At 1,800 steps, horizon 20 and threshold
0.25, the three steel and aluminium makers are exactly one group in 75% of the day's versions, and the software firms,
banks and drug makers follow. So `calibrate` tries a longer window by itself when the first shows nothing.
