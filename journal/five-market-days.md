# Five market days

Session 3. On 20 days of minute bars, 107 of 137 `move` alerts came in the first half hour, and nothing told a group that was news from
the same old sector. Both need a memory of earlier days. [The rules](../spec/usual.md) are in the specification.

## Where the state lives

| State | Size | Choice |
|---|---|---|
| The market's usual size at each minute | 8 to 30 KB | In the ledger. The leader states it in each step (45 bytes, 0.05 ms at 100,000 instruments), so every reader has the same figure at once, with no history. |
| Each instrument's returns | Up to 250 MB | In each node that needs it, and read back from the log after a restart. In checkpoints it would dwarf the prices. |

A restarted judge answers without the usual correlation until it has read all five days. A figure from fewer would differ between judges.

## Samples, not bars

The plan was bars of a minute. Two things spoke against them, so they were not built. Correlation grows with the length of a bar (0.02 at 1 s and 0.27
at 20 s on NSE trades), so every group of a 1 s view would have looked weaker than usual. And to rebuild bars a node reads every step: some 23 GB for five
stock days of 100,000 instruments. Ten single steps of every ten minutes are the view's own returns, and a sixtieth of the reading or less. The price is that
horizons over 10 get no figure at quick steps.

## The time of day without a calendar

Time since the open fails on a cluster that starts at noon, and UTC fails for three days after the clocks change. So days are aligned by UTC,
unless they start an hour apart. A feed that starts exactly an hour late is misread for that day, and a ragged pre-market can hide a change of clocks.

A closed market's time stands still. Otherwise, a quarter of an hour after the close no day has a figure, the last window is measured
unscaled, and the closing auction becomes a move.

## Dividing by the usual size was not enough

`move` above 4, neutral at 0.4, in trading time. The share of alerts in the first half hour, from the second day on:

| | 2023, neutral | 2023, plain | 2022, neutral | 2022, plain |
|---|--:|--:|--:|--:|
| Before (last 15 days) | 78% | 79% | | |
| The group's series over the usual size | 30% | 27% | 34% | 23% |
| And its deviation from the five days, not the window | 29% | 26% | 29% | 16% |
| And the group's own curve over the day | 29% | 26% | 39% | 31% |
| And the greater of the usual and the step's own size | 35% | 49% | 50% | 42% |
| The usual size to the power 1.3 | 14% | 6% | 32% | 18% |
| No move for a group that rests on the bell | 22% | 22% | 0% | 8% |
| That, and the variance of selection (**kept**) | 10% | 12% | 0% | 11% |

The wrong guess was that the deviation was still off. It was selection. The prototype scaled returns before the graph, and here graphs must not change. The
first step of a day weighs 30 usual ones, so it makes cliques of ten unrelated names that jumped together, and the rule then takes a group of ten for a crash.
Half of the early alerts came from groups under three minutes old. The power is a fit to one set of data, and failed on the other.

Counting the newest steps in the deviation outright gave 8%, but caps a move at the root of the window's length, which is 4.5 in a window of 20.
The kept form counts only their weight beyond an even share, so it does nothing on a flat day. Its cost: in the first two or three minutes a
group of ten seldom passes 4, whatever it does. Both sets of data were used to choose, so neither is a fair test.

The program itself, on the last 15 days of 2023, neutral: 5 of 64 alerts in trading time, and 2 of 55 without it. On 11 February 2022 the plain view still alerts at 13:33.

## The cost of the usual correlation

`bench_lists --past`, at 400 views and for the last row at 1,000. The engine's time after the close:

| | |
|---|--:|
| Each new group reads and standardises its members' 1,920 returns, and a view remembers 64 groups | +50 to 63% |
| Standardised series of 512 returns in 16 bits, shared by all views and threads | About 4% of the profile, with the scaling of moves |

The wrong guess was that most groups repeat, so that remembering them would do. Evidently too many change by a member at each step. The two parts of the
second row were not measured apart. A result grows from 1,560 bytes to 1,591. On the 2023 bars, 99% of 3,580 figures are within 0.0006 of numpy's on unrounded returns.
The one that is far off has a member that had not yet moved, which is left out here and was counted as 0 there.

Seven days of those bars were fed to a local cluster, which was restarted on the seventh. All 3,646 sampled groups that the replay had too
had its `move_sd` and `usual_correlation`. What reading the past back costs a large live cluster was not measured.
