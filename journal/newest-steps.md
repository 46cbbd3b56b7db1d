# Events that the newest steps bear out

The figures here were taken on commit `aef9ed3`. The rules were then written again on the released code, with samples that are known by their symbols.

## The problem

[True events](true-events.md) compared a group's window with earlier windows. On the US week three things got past that.

- A window also changes by what leaves it. Most events came between 14:30 and 15:15, as the noisy open left. For `grew` at
  15:10 on 9 February, the window was at 0.65 with its newest hour and at 0.65 without.
- Among a cluster and three replays, 27 of 78 `formed` and `broke_up` had a counterpart in another run. The rest were slices:
  the search takes the largest clique out of the market's cluster, and can cut the remainder in many ways that are as good.
  "Firm" was a third above the last listed group, whose size is such a tie too.
- One seed made a crowd of an opening bell: 0.83, and 0.37 without three bars.

## Firm

We listed every change of the list, with each group's mean correlation with the larger groups as a share of its own. Slices
had 0.8 to 1.0, sectors mostly under 0.8, bonds 0.1, and planted groups at most 0.68. The figure is a dot product of two sums that
`cohesion` has already. At a bound of 0.8, seeds shared 18 of 26 events of the neutral view, and at 0.75 all. The least size now comes from `min_size`.

## Who decides

The judge states a trend's figures only when the newest steps show a change, and the detector already raised nothing without figures.
So stored results keep their events with no second set of rules: a folder of 0.4.0 gave the same 16 when opened again. Most groups
fail a test on 60 places and never need five windows. In a profile of `desk`, evidence and events went from 1.85 to 0.87 ms of CPU a version, on a busy machine.

## Bells

| Option | Why not, or why |
|---|---|
| Drop the steps after a gap in versions | Not tried. A feed with quotes before the open has no gap. |
| Scale each step by the members' own moves | Not tried. On paper a real crowd keeps about 0.45, and so does a bell. |
| Drop the steps in which the market is loud | Not tried. A crash is loud too, and would raise nothing. |
| **Scale those steps down to a usual one** | A bell counts for its few steps, and a crash for as long as it lasts. |

Loudness is the squared mean root of 256 instruments' returns, once a step. Chance crowds in generated bells kept at most 0.54 of their
correlation, the one of 9 February 0.78, and the real one of 11 February 0.95. The bound is 0.85. Bells of four to eight steps raised 44 events
in 24 new markets before, and none now. Crowds planted in the US returns show as before: a median of 16 steps, and 23 of 24 within 25.

## Wrong guesses

- **A fall mirrors a rise.** Asking the newest hour to lower the window found 7 of 20 planted break-ups. By the time a group has left the
  list, its window is near 0 with or without that hour. A fall now compares the newest steps with the earlier window.
- **One look is enough.** The bonds of 11 February formed in two seeds of four, by the list's own timing. `formed` now needs 15 results that are all rising, and all four agree.
- **The newest 15 steps need only be above the older ones.** A bell stays among them for 15 results. They must now be halfway to the window's correlation.
- **The largest clique is no slice.** In one even cluster it wanders, and formed twice. A group's kin cannot form again within 60 results.
- **`desk` stands for planted groups.** Its links are strong. A link of 0.7 under a threshold of 0.5 makes a clique only when it fills two
  thirds of the window, and by then an hour adds under 0.05: 3 of 20 formed. Such a rise now also counts if it is far above both of the two stretches that left last.

## Results

The bounds were chosen on seed 1 of `desk`, and on the whole US week in four views with seeds 1 to 4. No day of that week was held out. The rows below are of other seeds,
and the thresholds of 0.7 and 0.4 are other views. Replays had `--effort 0.3`; the old figure for the plain view is of seeds 1 to 3 at full effort.

| | Before | Now |
|---|--:|--:|
| US, a cluster and three replays: `formed` and `broke_up` with a counterpart within 30 steps | 27 of 78 | 48 of 48 |
| The same, all kinds | 135 of 192 | 62 of 66 |
| Events in one run | 14 to 17 | 5 or 6 |
| Threshold 0.7, three seeds | 6 of 10 | 6 of 6 |
| Threshold 0.4 and robust | 35 of 72 | 18 of 18 |
| `desk`, seeds 2 and 3, two views: formed, of 86 | 86 | 86 |
| Broke up, of 82 | 81 | 82 |
| For nothing planted | 3 | 0 |
| Median delay of `formed` | 15 to 22 s | 14 s |
| Twenty names linked at 0.7 or 0.8: formed, of 40 | 40 | 40 |
| At 0.65, of 20 | 20 | 16 |
| At 0.6, of 20 | 20 | 8 |

The last two rows are the price: a link so near the threshold is listed as its old steps leave, and often raises nothing. The rise at 13:00 on 10 February
was real too, and is dropped, since its hour added 0.04. A neutral view with a window of 90 shared 16 of 18.
