# Slow judges, and judges of lists only

Session 2.

**The problem.** A list view's second judge waited 60 ms before it covered. A judge that was frozen for most of each half second kept its views, since the leader took its word that it kept up.
Each further judge repeated the whole market's work. The leader weighed every view again each second and at each change, at any point of the second. Admission went by estimates, and counted each view twice.

## Method

`desk` with fat tails and 1,000 screens. Three judges have three threads each, on nine of 16 shared cores, while compilers ran on the other 16. Times are ms from the close until the leader logs a result.
Designs took turns at each close in one cluster ([the patch](../experiments/covering/modes.patch)). *Steal* stops one judge for 2 to 20 ms at a time, a quarter of the time. *Frozen* stops it for 400 ms of each 500, over the close.
Each cell has 3 to 10 windows, so 5 ms of p99 is noise in a calm, and 15 under steal.

## When and how to cover

500 views, as p50 / p99. The leader moved nothing from the slow judge here.

| The second judge | Calm | Steal | Frozen | Calm processor ms, after + before the close |
|---|--:|--:|--:|--:|
| Waits 60 ms, as before | 9 / 39 | 12 / 62 | 13 / 150 | 443 + 221 |
| **Covers once its own views are decided, costliest first** | 11 / 40 | 11 / 61 | 14 / 89 | 461 + 220 |
| The same, and all hands but one start on the longest views | 15 / 41 | 18 / 59 | 18 / 84 | 459 + 214 |
| The same, and all hands do | 18 / 41 | 21 / 60 | 21 / 90 | 457 + 227 |
| That, and views that it lately covered are prepared | 17 / 38 | 21 / 68 | 22 / 81 | 455 + 222 |
| That, and all are prepared | 19 / 38 | 21 / 74 | 22 / 88 | 457 + 357 |

In a calm the chosen design answers 1% of the views twice. Its own results coming back tell a judge when a healthy partner's would have, so a slow log causes no covering.
It gives the partner 10 ms in any case, or a judge with nothing to do would repeat everything.

An earlier run, of 375 views before the engine became cheaper, also tried covering at once, and in the first judge's order. Frozen, they gave 269 and 240, against 292 for the chosen design and 311 for the wait: all within that run's noise.
Preparing every view gave 180 there, for twice the work before the close. It stopped mattering once standbys kept their sums of pairs.

**Wrong guesses.** I expected the longest views to set the tail, but starting them first only doubled the median. And covering alone does nothing against steal: the victim is late by less than a cover takes.

## Judging a judge

The leader counts, at each version, the share of a judge's views that another answered first. [The rules](../spec/commands.md#placing-list-views) are in the specification.

| Option | Verdict |
|---|---|
| The judge's own word | A frozen one answers within its 600 ms, and says that all is well. |
| Gaps between its pulses | Not built. It misses a judge whose workers are starved, and the leader's own stalls look the same. |
| A few views stay on a slow judge, as a test | Not built. They would be late at every close, and cheap ones show nothing. |
| **Lost races, a rest, and trials that grow rarer** | Chosen. |

Two excuses proved necessary. A judge with few views of its own helps a healthy partner, who must not be blamed, so one that does its part of all the work gets no strike.
And a far judge loses every race: the simulator showed it being rested, and so kept away after the distance had gone.

| p99, with the leader moving views | Calm | Steal | Frozen | Killed and restarted: the worst window |
|---|--:|--:|--:|--:|
| 250 views, the older engine | 26 | 27, while on trial and at half its share | 45 to 52 for three versions, and then 25 | |
| 1,000 views | 83 | **129** | 139 to 199 for four versions, and then 102 to 167 | 208 |

**The goal of 1.35 times the calm is missed where the judges' cores are the limit.** Under steal the victim loses under a quarter of its views, so it keeps them all, and takes a third longer or more.
Without one judge of three, the others have half as much again to do, and no design can avoid that. A next step is to weigh each judge by the share of time that it stands still, which nodes now measure.

In a calm of 42 windows at 500 views, the leader changed 7 places while it learnt their costs, and later 8 more, so a healthy cluster still moves a little. In the simulator it changes none.

## Placing

The placer keeps its sums, looks at 512 views in a round, and holds its rounds 400 ms after a seal. A changed view costs one walk over two sorted tables, and only a change of the judges or settings weighs all views.
Its time on the leader's thread was not measured. A judge gets a view as its second first, so no result waits for a window to fill.

## Judges of lists only

| Option | Verdict |
|---|---|
| The leader appoints the market's judges | Not built. Every judge's machine would need the memory, and a newcomer needs seconds to fetch the graphs anyway. |
| **The cluster file's first three, in different zones** | Chosen. Two are left after a loss, and the existing substitutes restore the third. |

At 40,000 instruments, with one view of the market and no searchers, a judge of the market took 0.23 cores and 950 to 1,110 MB. One of lists only took 0.02 cores and 320 MB.
On 15 machines the market's work held up its judges' lists, so it now counts in their loads, by an estimate from the number of instruments.

## Admission

A standby costs little time, so time counts once, and memory twice. The leader tells the measured total as a share of the estimates: 37% for the firm's mix. Six cores, which refused the 399th view, should then take about 2,100; nine took 1,000 without a refusal.
A list that is closed costs nearly nothing, and the night's figure would let the morning overfill the judges. So only a version whose number of edges has changed is measured, and the share is at least 25%.

## A test that became looser

`OneJudgeAnswers…` required that no view be answered twice in a calm. That was the old design's rule: a simulated job can take as long as the new head start. It now allows a tenth, and its limit for a cover went from 250 to 100 ms.
