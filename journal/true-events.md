# Events that the prices bear out

## The problem

[Events](events.md) were found from the lists alone, and scored against planted groups, where a group enters
the list only because it has formed. On the US week we correlated each event's members afresh. Of 31 events
in the plain view, one `broke_up` had all its edges and a higher correlation, and four that `formed` were
no tighter than two hours before. They had crossed the end of a list whose other entries had changed.

## Who has the evidence

| Option | Why not, or why |
|---|---|
| The publisher rebuilds two windows for each candidate | Exact, and it would mend old logs too. But a live event would come after its result, and an hour's events would read dozens of windows. |
| The judge finds the events | It knows only its own drafts, and a restart would lose or repeat some. |
| Compare the halves of the present window | No new state, but blind to the steps that have left, which is often why a group appears. |
| **The judge states each firm group's correlation now and at four earlier ages** | Events stay a function of results, so publishers still agree. |

The judge keeps 120 places beyond the window. It cannot know which version will complete a spell, so it
measures every firm group at every version, on a sample of 32. The first version read the sample afresh
each time and took 4.6 ms of CPU for ten groups at 40,000 instruments, and 10 ms when the machine was
busier. We had guessed under one, and had vectorised the arithmetic; the time was in cache misses. Keeping the
sample's returns from one version to the next gave 0.9 ms, shared among the crew.

A group that has left the list has no entry to carry evidence, so each result passes on a short list of
groups that were lately firm. `lapsed` would not do: it has the last scrap of a group, and not the whole.
We first knew these by id. Every replay passed, and a cluster that was fed a file lost its break-ups,
because a judge that works through history drafts results before the earlier ones are named. They are now
known by their slots.

## Results

| | Before | Now |
|---|--:|--:|
| US week, plain view: events | 31 | 17 |
| Planted groups of `desk`, three seeds and two views: formed, of 129 | 128 | 128 |
| Broke up, of 123 | 122 | 122 |
| For nothing planted | 21 | 4 |

Delays did not change. The margin of 0.05 was the first that we tried. It also drops real but small drifts,
such as nine Chinese listings that went from 0.55 to 0.60. A group that leaves the list intact and dissolves
later raises nothing at all.

## The opening bell

Ten of the week's eleven emerging crowds came in the first four minutes of a day, and all ten were already
marked as resting on one step. Suppressing marked groups was not enough. One bell came back as a crowd two
minutes later, when its weight was spread over four steps (42, 29, 15 and 12%) and no two of them carried it.

Leaving out more steps under the same test would mark real crowds, which are found when they fill three
quarters of a window of 20. So the second test leaves out five, and asks for the loss of two thirds and not of
one. What remains is one crowd, in the sell-off of 11 February, whose names kept a correlation of 0.40 over the
next 20 steps, where the bells' kept -0.01 to 0.17. Planted crowds show as soon as before: a median of 16
steps, and 46 of 48 within 25, each with its event within three more.

The price is paid by a group that begins with moves many times its usual size. Its first five steps rest on
a burst, truly, and its event comes that much later.

## Chance in calibration

Shuffling each instrument's returns in time spreads the opening bell over the window, a different place for
each name. In the market it is one place for all, and a window then has few steps that count. On the US
returns with random signs, which have no links at all, `calibrate` found 8.3 groups "beyond chance". Random
signs are now its null, and it finds none in two such markets.

| Advice for the real week, market-neutral | Trust groups of | Versions of the noise that have one |
|---|--:|--:|
| Shuffled: threshold 0.25 | 6 | 81% |
| Random signs, six windows: threshold 0.4 | 10 | 16 and 21% |
| **And 48 more draws at that setting** | 13 | 4 and 2% |

Every one of the chance groups in the last two rows is marked as resting on one step. The advice for the Indian ticks did not change.
