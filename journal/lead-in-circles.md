# When the lead goes round in circles

## The problem

A leader hands over to a gateway that reaches a majority 3 times and 25 ms sooner. On an overloaded machine
[the fault runs](fault-testing.md) saw 23 to 52 such hand-overs each. The comparison is unfair: the leader does
about twice a follower's work, so on a starved machine whoever leads is the slow one. Each gateway doubled its own
wait from 1 s to 64 s, so three gateways climbed three ladders.

A leader that is slow by itself must still be replaced at once. Left alone, one made results 1.0 to 1.7 s late.

## Reproducing it

**For real:** `up --searchers 4` on tmpfs and `gen --profile stress --history 0 --seconds 60`, all under
`taskset` on two cores of a 32-core AMD EPYC VM that other jobs kept at a load of 20 to 45. The feed cannot keep up,
so the time that it takes measures throughput. (The cluster refused 17% of the quotes in every run, having room for
only 20,000 symbols.) `desk` or `busy` beside 8 or 20 spinning processes on the two cores gave no hand-over in 20 s.
It takes a queue inside the leader, and not just a wait for the processor.

**Simulated:** whichever replica leads is busy for 3 ms after each callback ("steady"), or for 0 to 3 ms, drawn anew
each second ("fitful"). These are means of five seeds of 300 s. Three fitful replicas never handed over.

## Options

| Changes of leader | real, 70 to 102 s | 3, steady | 5, steady | 5, fitful |
|---|---|---|---|---|
| A wait for each gateway, as it was | 17, 15, 14, 16 | 9.2 | 24.8 | 20.6 |
| No hand-overs for slowness | 1, 0, 0, 0 | 0 | 0 | 0 |
| A: for 60 s, a former leader reports the round trip that it had when leading | 4, 4, 3 | 5.6 | 27.8 | 19.2 |
| B: one wait for the cluster, doubled by every change of leader | 7, 6, 6 | 7 | 10 | 9 |
| C: B for slow leaders only, halved if a successor lasts 5 s beyond it | 9, 7, 8 | 5.6 | 10 | 22.6 |
| **C with 15 s** | 8, 6, 6 | 5.6 | 10 | 9.4 |
| C with 30 s | | 5.6 | 10 | 9.2 |

Runs in one column below were made at the same time, on different pairs of cores:

| Seconds to send the 60 s | first | second | third | fourth |
|---|---|---|---|---|
| As it was | 86 | 73 | 70 | |
| No hand-overs | 88 | 74 | 77 | 102 |
| A | 86 | 72 | 74 | |
| B | 89 | 71 | 77 | |
| C with 15 s | | | | 86, 88, 89 |

**We had guessed that the hand-overs were why the feed fell behind. Here they were not.** With none, it was no faster.
In the simulator, commits differed by 6% at most among all the options. A hand-over stops commits for tens of
milliseconds, and makes producers send again. So circles are a small harm and a slow leader is a large one, and the
damping should err towards handing over.

## The choice

A needs no message and did best on three real gateways. But each gateway still takes a turn each minute, so five
did no better than before. B never forgets while changes keep coming: slow machines that turned up every minute or
two would drive the wait to 64 s, though every hand-over had helped, and kills would count as well.

So C, in `HandoverBrake`. The leader tells all replicas the next wait as it hands over. A release that does not know
the message ignores it. The first hand-over never waits, nor does one for a stalled or full disk beyond 1 s. We kept
one thing from A: a leader that is 3 times slower than the slowest of those before it waits only 1 s. That adds a
hand-over or two early on, while the queues are still growing.

5 s of probation was too short, as a fitful leader often lasted that long by luck. 30 s gained nothing over 15.

## What the audit on real machines found in it

C counted every hand-over, also those that had helped. Five leaders were given 125 ms of delay and 4% loss in turn,
about 10 s apart. The first was replaced in 0.5 s, and the fifth led for all of its 14 s. The worst results were 624,
713, 790, 840 and 896 ms: inside the bound, but only just. Our test of slow leaders "now and then" had put them 17 s
apart, just beyond the probation. The logs showed a second cause. A leader that wakes from a pause finds itself slow
and announces a hand-over, though another has long been elected, and that doubled the wait too.

Time since the last hand-over was only a stand-in for the real question: did leading make it slow? That can be
observed. The successor now looks at its predecessor once, after 2 s. If that is still 3 times slower as a follower,
or silent, the wait is dropped for all. Looking only once matters: under overload some moment would always pass
the test. An announcement from an old term is ignored. Two simulated tests failed before these changes, and the
count under steady overload is unchanged.

## What remains

Under lasting overload the lead still moves every 64 s. If a machine turns slow by itself during that time, and by
less than 3 times the others, it leads for up to 64 s.
