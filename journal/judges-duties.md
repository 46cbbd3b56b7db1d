**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# Which judge does what

## The problem

The leader sends a live step ahead to one judge, and `plan` puts a judge beside every gateway. If each of three to five
held the whole graph, prepared and chose, they would cost up to 2.5 times what two did. And the others get the step at
its commit, so they would choose just while their machines' publishers write the first judge's result.

## Who holds the graph

| Option | |
|---|---|
| The first judge and one other | Each change of leader would fetch whole snapshots, and leave the new first judge without leads just after a fault. |
| Always the first two in the file | Losing those two would stop whole results, though five gateways survive two losses. |
| **The first two that answer, who send the others their leads** | Chosen. A judge looks only at those before it, so no two can wait for each other or swap for ever. |

Leads travel as the farm's reports do, so no message was added. They are repeated twice a second: a judge that starts
while the market is closed would otherwise never hear that a graph exists, and report itself stalled.

At `stress` on 3 x 4, over one whole run, the two with a graph used 23 and 24 s of processor time and 910 MB each. The third
used 4 s and 314 MB.

## Who chooses

- **The first** chooses at once. With one view, a finished preparation and a last choice under 10 ms, it does so on the
  node's thread, which saves two wake-ups of 75 µs (2.6 ms at p99 on a busy host). Several views get a thread each.
- **One spare** prepares too, since a cold start costs tens of milliseconds and some quality. If the first judge has no
  graph, it tells the two that have, and the second of them stands by. So two prepare, whoever leads.
- **The others** only keep their windows and drafters current.

We wanted priorities alone to order these, with the spare choosing at once in the idle class. But its proposal would be
parsed by the gateways at ordinary priority, ahead of the real one's commit. So it waits. A fixed 10 ms was too short:
with eight views the spare repeated most of the first judge's work, and on real machines at `stress` it began 12 ms after the close. In a crash on 3 x 4 a
fixed 300 ms had the standby burn a whole core on cold starts. Each now waits twice as long as the last result took to
choose, between its least and three times that. A judge whose own result was the last waits the least, or its waiting
would count as slowness and grow.

## Preparing in the idle class

`prepare()` and `decide()` share their state, so a close would wait for a preparation that has no core.

| Option | |
|---|---|
| Prepare at ordinary priority | It begins when the result commits, as the publisher begins to write. |
| Give it up whenever it is running at a close | Among many idle threads, stopping takes tens of milliseconds. An overloaded judge would start cold every time. |
| **Stop 50 ms before the next step is expected, and give up 50 ms after it has come** | Chosen. A job that has not begun is called off at no cost. |

Giving up loses the drafter's memory, as a restart does. `preparations_given_up` counts it: once in the `stress` run above.

## Backlogs

No live version waits for its graph. But most versions of a long backlog get no graph, so choosing them all would only
publish results that can never be whole. More than four late steps in quick succession count as history, and the rear chooses
those that have graphs. A shorter run is chosen at once, in order. Moving to a graph no longer locks the front out: only the rear's search does.

## A commit that overtakes the step sent ahead

Seed 118661 had two spares propose in a cluster without faults, 21 ms after the close. The first judge reads from the gateway on its
own machine, and that one's commit had reached it just before the leader's copy. It dropped the copy, so for that step no judge was
first. No result was wrong. The copy now makes its judge first even when it comes second. Our first fix looked only at steps
already delivered, and the seed still failed: the commit was waiting in the chain of steps. Keeping a judge first for one more step
would also have done, but gives two first judges at every change.
