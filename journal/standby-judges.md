# The second judge of a list view stands by

**The problem.** A thousand views took 2.0 to 2.4 s of processor time for a version, on each of two judges. The goal is 3 cores in all.

The profile is flat. Of all samples, the products of pairs are 23%, the choice of groups 18%, the groups' figures, names and trends 23%, the graph 8% and
the rounding of series 7%. `malloc` and `free` are about 14% across those. The goal needed a quarter of it all gone, and then both judges would still do the same work.

| Option | Cores | |
|---|--:|---|
| Both judges answer every view | 4.0 | A lost judge costs nothing. |
| Members as numbers up to the log, and shared series | Not built | By the profile, it would save about a fifth. |
| One judge, and another placed when it is lost | 2.0, not built | 0.6 s to notice, and 6 to 7 ms to fill each view's window. That misses the goal of 250 ms. |
| **The second judge keeps only the window** | 2.1 | Chosen. |

`bench_lists --settling 12 --steps 8`, on an overloaded machine, in milliseconds of processor time for all 1,000 views:

| | Median (range) |
|---|--:|
| The first judge, before and after the close | 2,022 (1,942 to 2,084) |
| Its packing | 62 (57 to 73) |
| The judge on standby | 50 (43 to 57) |
| Covering, after 30 versions on standby, once | 2,519 |

## How it works

A hash of the view's and the judges' names says which judge is first, so the log needs nothing new, and each judge is first for half of its views.
A judge covers the others if they have no result 60 ms after it has done its own. Counting from there, and not from the close, keeps two
equally slow judges from covering each other. It detects no failure: a judge that is dead, slow or cut off looks the same.

The engine cannot go back to a step. So a judge covers at once when it takes history or a backlog, and before it takes the next step.
It unpacks the other judge's result only if it has to follow it.

Room is still counted for two whole copies, since a judge must be able to cover all its views.

## What it costs

- When a judge is lost, its views are 60 ms later, plus the covering. That is about 2.5 ms for each view, over the other judges' cores.
- A judge that hears of results over 60 ms late, as in a far zone, covers at every version. So does the second judge of a view that takes that long.
- A view on standby holds on to the last window that it answered.

## A trap

The first draft made a change of role an ordinary order, which drops a view's undecided drafts. A lost zone takes the leader and a judge together, so the survivor
would have dropped just the drafts that nobody else had. A change of role now leaves them alone.
