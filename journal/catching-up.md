# Bringing the shelved speed in, and catching up after an outage

## The port

The window sums, the choosing before the close, the drafter and the screens' threads came in as they were, over this release's fixes.
[The page of figures](figures/baseline.md) has the figures. The pieces were not timed alone here; their own entries do that.
One fix needed new code: a request asks its socket whether the caller still waits, and the socket now belongs to another thread (`Presence`).

The chooser is tested against a graph made from the returns by name, with no tape or slots, while instruments come and go, preparing is stopped
and windows are missed. That found no fault. In a crash, fewer planted groups are shown than before (10 to 13 sightings against 12 to 15), and
none that was due is missed. The lower groups are larger now, so we think that they outrank the plants.

**The goal of a quarter of 0.5.0's p99 is missed:** it is 0.4. A prototype that also had judges ahead of the commit reached 8.5 ms at `desk`, against our 13.

**A crash's entry is no quicker,** and its whole results and its farm are as before. The entry's sweep is 230 million pairs, or 21 ms on eight cores,
so the 750 ms are far from the roofline. [crash-sweep](crash-sweep.md) has the last trace: the correlators take 7 s of processor time in those two versions.

## An outage

A log that takes R quotes a second works off an outage of T seconds at 3 M a second in 3T / (R - 3): 0.23 T at its best of 16 M.
Meanwhile the correlators spend over 7 cores, and the judges 2, on versions that are old already.

`bench/end_to_end/recovery.py outage` at `stress`, for 30 s. Two clusters ran at once, each on 16 of 32 virtual cores and on one disk, so these compare only with each other.

| | Live again, s, three runs |
|---|---|
| No change | 28.8, 29.8, 24.1 |
| Correlators, relays and searchers at niceness 10 | 26.0, 26.1, 22.7 |
| Correlators and judges rest for four times what an old version took | 16.0, 14.8, 15.0 |
| Both | 13.6, 13.1, 13.9 |

We had expected niceness to do most of it. It gains a tenth, perhaps since a busy sibling core and memory cost the log as much as a lost turn does.
It would also let any other program delay the graphs, so it was left out, as was [the idle class](priorities.md).

The rest was then limited to versions that took 100 ms, and to 3 s, so that delayed feeds and small replays lose nothing. Alone on 16 cores, after 20 s,
that was live in 8.9, 8.1 and 7.8 s, and 0.5.0 in 10.6, 9.8 and 13.0. The floor is 4.6. So it gains where cores are short, and misses the goal of a third.
One trial in twelve had a second election.

## Fewer wake-ups

At `desk`, 12 windows, three runs, beside another cluster. `experiments/fewer_wakeups` has both changes, which [commit-cost](commit-cost.md) explains.

| | Gateways' cores | Acknowledged, p50 ms |
|---|---|---|
| No change | 1.01, 0.92, 0.76 | 3.3 |
| Links write at once, and come home | 0.85, 0.77, 0.81 | 3.3 |
| And producers space their batches by 3 ms | 0.73, 0.69, 0.66 | 4.0 |

The first is within the noise, and the second saves a tenth of a core for 0.7 ms. The groups were no sooner. Neither has met the fault tests, so both are left out.

## State

The rest (`farm/respite.hpp`) is in 0.6.0. [quick-crash](quick-crash.md) has the later figures.
