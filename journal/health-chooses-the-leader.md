# Health chooses the leader

Session 2. This follows [busy-leader](busy-leader.md) and [lead-in-circles](lead-in-circles.md).

## The problem

On [15 machines](firm-on-machines.md) the p99 ranged from 121 to 478 ms, according to which gateway led. Hosts stole up to 45% of a machine's time.
A leader that stalls teaches its followers a longer patience, and the old hand-over looked only at its quickest probe, which stalls do not touch.
So stalls that began suddenly cost one election and were gone, and stalls that grew kept their leader for good. `status` showed it as `ready`.

## What to measure

A leader does about twice a follower's work, so any figure that includes its own work sends the lead round in circles. Only the chosen ones were built.

| Cause | Option | Why not, or why |
|---|---|---|
| Stalls | The lateness of the loop's own timers, as in the trial patch (135 to 82 ms) | A healthy leader's loop is 90% busy for 120 ms after a close. The trial made needless moves. |
| | That lateness less the thread's processor time | A busy loop then hides real stalls. |
| | Steal in `/proc/stat`, and the wait in `schedstat` | Neither sees a stopped process. Both grow with the work that is asked for. |
| | **A thread that only sleeps 4 ms, and adds up how late it wakes** | It sees steal, quotas, crowded cores and stops alike, and the same on a follower. It reads low: 20% for a true 25%. |
| Disk | The mean of `log_sync` | A stalled loop hears late of its syncs, so this blamed the disk of a starved gateway. |
| | **The quickest write of each 100 ms** | A slow disk has no quick ones. |
| Loss | Late probes | A stalled peer makes them too. |
| | **The kernel's counts for the probes' socket** | Retransmissions less duplicates, and packets behind a gap. |
| Flapping | **Times that a majority answered no probe for 0.5 s** | Counted in reviews, so a pause of one's own is none. |

Followers now probe as often as the leader. With a third of its samples, they would often have shown no loss on a network that is lossy everywhere.

**A wrong guess:** we first counted only retransmissions, and tested with packets dropped on the way out. Nothing was named in 60 s. A packet that the sender's own firewall drops seems not to count as sent.
A machine that loses only what comes in has nothing to send again either, so gaps count too, and the test drops what comes in.

## The rule

The leader counts at its best of the last two seconds, and a successor at the worse of those together and of the last ten. So one pause moves nothing, and a gateway that has ailed is distrusted for a while.
The lead never goes back merely because one has recovered. The successor must be 2.5 times better in a figure that is over its bound, not twice as bad in another, and not far away.
The trial asked for 4 times, which would leave a leader at 34% beside a follower at 9%. The old brake still applies, since under a quota it is leading that makes a process stall.

**The patience was left alone.** If stalls did not lengthen it, a cluster that stalls everywhere would hold an election at every stall, at any point of the second. A hand-over chooses its moment and its successor.

| `firm.py`, 200 views, 1,000 screens, 16 cores, 22 windows each: p50 / p99 | Calm | The leader's stalls grow to 2-20 ms, a quarter of the time | Ratio |
|---|--:|--:|--:|
| Before | 20.0 / 31.2 | 29.5 / 56.4. It kept the lead. | 1.81 |
| After | 20.9 / 33.7 | 21.2 / 34.0. It handed over after 1.6 s, in 1 ms. | 1.01 |
| After, again | 22.5 / 36.9 | 25.2 / 37.8. After 1.8 s. | 1.02 |
| Before, again | 22.3 / 35.0 | 26.3 / 57.0 | 1.63 |

The stops were 2 to 6 ms long at first, and grew over 7 s. The lead did not move in any calm phase. Slow disks, loss and clusters that ail alike were timed only in the simulator.

**On 15 machines whose hosts stole 0 to 9%, the lead moved nine times in seven minutes.** Six were hand-overs, all at 4 to 6% of standing still, and in each the successor was elected within 10 to 27 ms of the last beat.
Three were elections, after 16 to 48 ms of silence. So the bound of 4% lies within such hosts' noise, and `ComoveLeaderFlapping` would fire there. Whether those moves helped is unknown. A bound of 8% for moving, with 4% kept for naming, is untried.

## Elections with a far zone

Losing the leader's zone while another was 70 ms away had cost 2,163 ms. A simulation of whole clusters showed only 870 at worst, and we took that for the whole story. Real processes then showed 1,802, with four terms.
Those 12 seeds had been too few. A test of the log alone, over every placing and also with leaders still on trial, found the cause: **split votes, again and again.**
Turns are 37 ms apart and a pre-vote takes 70, but rivals gave way only in the first 150 ms, and only under a short patience. Each retry was as likely to collide, and waited twice as long.

| Change | Whole clusters, the slower half of 12 seeds | The log alone, 200 seeds: median / nine in ten / worst |
|---|--:|--:|
| None | 726 to 870 | not run |
| An election is given three round trips, where it had 75 to 150 ms | 623 to 693 | 438 / 614 / 2,378 |
| And rivals give way for a round trip and a half, in any election | not taken | 437 / 577 / 634 |

With real processes (`scripts/audit campaign zones --only "leader's zone is lost"`) the worst result took 833 and 1,614 ms before, 692 and 1,802 with the first change, and 578 to 666 in four runs with both.
What is left is four round trips: the pre-vote, the vote, the poll that confirms it, and the first commit. The poll could perhaps go with the vote, but the rejoin gate's safety rests on it.

A strained follower used to wait 600 ms before it stood, from about 11% of lost time on, which crowded hosts reach. It now waits 130 ms until it has lost a sixth. With every machine stalling a quarter of the time,
losing the leader's cost at most 278 ms in 15 simulated runs. The old rule was not run there.

## Flapping

One earlier run had cost 2.3 s at screens with two links. **We could not reproduce it.** Eight runs of the same script on the old program, five of them on the leader's machine, had worst versions of 53 to 158 ms.
In a ninth every process of the test stood still for 43 s, on a host with a load of 150. A leader that was stopped for 2.9 s of every 5.4, at 3 million quotes a second, cost 51 at worst. The simulator's worst is 102. A screen with one link, to the publisher that flaps, does wait 2.1 s: that is how long it takes to give up a silent link.

## Found on the way

New probes change every seed's order of events. One seed then showed a gateway as ready for a few milliseconds between learning that excused gateways were back and withdrawing its pledge. It now counts as waiting.
