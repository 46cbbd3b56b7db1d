# Fault runs of release 0.2.0

These are the runs that the release was judged by. [fault-testing.md](fault-testing.md) tells how they
were made, and what they found.

## In the simulator

Seeds 0 to 20,499 pass, each once with mixed faults and once with a single one.

## On real machines

`scripts/audit` recorded two clusters at commit `a3e5a87`, three times each, under the `busy` load with TLS,
two views and 200 screens. They were three machines, and eight with five gateways: four-core AMD EPYC (Zen 5)
VMs, joined by tunnels with a round trip of about 1 ms. It checked 903 million quotes and 3,444 results,
and found no breach. No version was skipped.

The figures are the longest time, in ms, from a window's close to its arrival. Without a fault it was about 50.
Most faults struck the leader's machine within 50 ms of a close, on two machines or more in turn, and also
another machine. The slowing and the destruction struck only the leader's.

| Fault on one machine | Three machines | Eight |
|---|--:|--:|
| Power lost, with unsynced writes | 275 | 225 |
| Paused for 4 s | 234 | 205 |
| Cut off | 270 | 212 |
| Cut off one way | 237 | 293 |
| 50 ms of delay and 2% loss | 283 | 266 |
| 125 ms of delay and 4% loss, on five leaders in turn, 7 to 12 s apart | 661 | 620 |
| Disk held to 10 operations a second | 52 | 50 |
| Clock 30 s ahead | 55 | 48 |
| Gateway's folder wiped | 91 | 120 |
| Destroyed, and replaced by an empty machine 80 s later | 268 | 207 |
| Rolling restart | 54 | 58 |

| Fault with no bound on time | Three machines | Eight |
|---|--:|--:|
| The leader cut from the clients alone | 2,432 | 2,528 |
| Every machine without power for 2 s | 3,333 | 3,269 |
| A publisher's machine cut off for 11 s, while the other gateways' machines restart in turn | 5,689 | 83 |
| Random power losses, pauses, cuts and delays, about 1 s apart for 100 s | 1,044 | 244 |

After a rolling restart, and after every machine had lost power, screens resumed from 20, 35 and 50 s
back on each publisher and view. They had every version within 120 ms. From 80 s back they got the newest 64.

One more record of each cluster, at `8778d74`, struck the leader's machine 16 times and also paused the generator.
Its 260 million quotes and 995 results showed no breach and no skip. The worst result under a single fault took
331 ms, and after a total loss of power 3,690.

[End to end](figures/end-to-end.md) has failures on 64 machines, and a restart and a refill with an
hour of data.

## With real processes on one machine

`python3 -m pytest tests/faults -rP` prints these figures. They are from one run at commit `a3e5a87` on a
32-core AMD EPYC (Zen 5) VM, with up to five clusters at once, at a load of about 9 to 15.
It took five minutes, checked 367 million quotes and 1,244 results, and found no breach.
*Result* is the longest time from a window's close to its arrival, over 200 screens and both views.
*Receipt* is the longest wait for an acknowledgement. Most faults last 3 s. There are three gateways
unless a row says five.

No version was skipped in any of these:

| Fault | Result, ms | Receipt, ms |
|---|---|---|
| Leader killed at a close | 58 | 22 |
| Leader killed between seal and result | 57 | 24 |
| Leader paused at a close | 197 | 162 |
| Leader paused between seal and result | 191 | 161 |
| Follower killed | 61 | 7 |
| Follower paused | 50 | 2 |
| Correlator killed | 48 | 4 |
| Correlator paused | 47 | 2 |
| Relay killed | 45 | 2 |
| Relay paused | 61 | 4 |
| Judge killed | 48 | 14 |
| Judge paused | 48 | 2 |
| Publisher killed, and 200 screens reconnect | 43 | 7 |
| Publisher paused for 5 s | 73 | 5 |
| Correlator ten times slower | 53 | 3 |
| Half the searchers paused | 58 | 4 |
| Half the searchers killed | 58 | 7 |
| All searchers killed | 90 | 9 |
| Leader's machine killed | 59 | 22 |
| Leader's machine paused | 192 | 161 |
| Leader's machine ten times slower | 71 | 25 |
| Leader's machine cut off | 219 | 163 |
| Leader's machine hears nothing | 197 | 162 |
| Leader's machine is not heard | 187 | 160 |
| Leader's machine loses 1% of packets | 54 | 21 |
| Leader's machine reaches only clients | 222 | 162 |
| Leader cut from one follower | 61 | 2 |
| Follower's machine cut off | 59 | 10 |
| Follower's machine hears nothing | 65 | 10 |
| First relay's machine is not heard | 63 | 7 |
| Searchers' machine cut off | 54 | 2 |
| Publisher reaches only its screens | 197 | 162 |
| Leader's syncs stall | 51 | 8 |
| Leader's syncs fail | 59 | 16 |
| Leader's disk is full | 46 | 4 |
| Follower's syncs stall | 53 | 5 |
| Follower's syncs fail | 52 | 3 |
| Follower's disk is full | 59 | 4 |
| A bit flips in an old segment | 58 | 4 |
| Follower returns with a flipped bit in an old segment | 43 | 2 |
| Leader returns with an empty disk | 50 | 21 |
| Leader returns with an old copy of its disk | 48 | 5 |
| Leader returns with a torn tail | 44 | 22 |
| Leader returns with a flipped bit in a new entry | 47 | 20 |
| Leader returns with rubbish for its newest segment | 45 | 41 |
| Leader returns with a flipped bit in its newest header | 41 | 22 |
| Leader's clock jumps +30 s | 47 | 6 |
| Leader's clock jumps -30 s | 43 | 4 |
| Follower's clock jumps +30 s | 48 | 4 |
| Follower's clock jumps -30 s | 42 | 4 |
| Publisher's clock jumps +30 s | 47 | 3 |
| Publisher's clock jumps -30 s | 42 | 3 |
| A screen stops reading | 50 | 5 |
| A line dies and restarts | 286 | 18 |
| A line lags 1.5 s | 290 | 17 |
| A line reconnects and resends | 97 | 81 |
| A line restarts beside its old run | 43 | 19 |
| A line stamps an hour ahead | 283 | 20 |
| Garbage on every port | 42 | 30 |
| The screen reads again | 37 | 4 |
| Five: leader killed at a close | 75 | 42 |
| Five: leader and a follower killed | 79 | 41 |
| Five: one restarts while another is down | 49 | 4 |
| Five: leader's machine cut off | 222 | 164 |
| Five: leader returns with an empty disk | 55 | 21 |
| Rolling restart | 57 | 22 |
| Leader's machine replaced | 56 | 22 |
| Backup | 40 | 3 |
| Screens resume from before a rolling restart | 42 | 16 |

These go beyond one machine, so they have no bound on time:

| Fault | Versions skipped | Result, ms | Receipt, ms |
|---|---|---|---|
| All gateways killed | 0 | 3,291 | 3,242 |
| Whole cluster killed | 0 | 3,649 | 3,303 |
| Every gateway's disk is full | 0 | 2,743 | 3,122 |
| Follower returns with an empty disk, the other holder down | 0 | 3,916 | 4,243 |
| Follower returns with an old copy of its disk, the other holder down | 0 | 4,442 | 4,334 |
| Follower returns with a torn tail, the other holder down | 0 | 4,000 | 4,342 |
| Follower returns with a flipped bit in a new entry, the other holder down | 0 | 4,019 | 4,300 |
| One of three restarts while another is down | 0 | 2,932 | 3,269 |
| Five: three gateways killed | 0 | 3,297 | 3,262 |
| Five: the feed is silent for a minute | 57 | 59,787 | 14 |
| Restore | 0 | 951 | 1,352 |
| Both correlators killed | 3 | 469 | 9 |
| Both judges paused | 0 | 3,072 | 7 |
| Both judges killed | 3 | 263 | 6 |
| Both relays killed | 0 | 48 | 5 |
| Both publishers killed | 0 | 3,472 | 14 |
| Leader killed while a follower's clock is off by +30 s | 0 | 75 | 42 |
| Leader killed while a follower's clock is off by -30 s | 0 | 74 | 41 |
| Publisher cut off while its clock is off by -30 s | 0 | 195 | 162 |
| Leader killed while a follower's syncs stall | 0 | 3,076 | 3,042 |
| Random kills, pauses and cuts | 0 | 1,467 | 1,397 |

The bound on time does not survive a starved machine. At a load of 60 to 125 on the same 32 cores,
results took up to 10 s and the timing tests failed. No quote was lost, and no group was false.
Every leader is slow there, so the gateways [space out their hand-overs](../spec/log.md#changes-of-leader).
With the `stress` load on two cores, the lead changed 6 to 8 times in 90 s. Under lasting overload it
moves every 64 s.
