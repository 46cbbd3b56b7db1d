# Who leads: one measure, and work is not silence

This follows [busy-leader](busy-leader.md), [lead-in-circles](lead-in-circles.md), [health-chooses-the-leader](health-chooses-the-leader.md) and [shedding](shedding.md).
A model did the work and the tests.

## The problem

Each of those added a rule, and overload still fed itself.

| In 0.8.0 | Why |
|---|---|
| [Full links sent the lead round](bugs/full-links-send-the-lead-round.md) | A queue counted as distance, and the brake began at 1 s. |
| [A leader short of its core kept the lead](bugs/starved-leader-keeps-the-lead.md) | Nothing measured the loop's own thread. |
| [A restart or a returning zone brought elections](bugs/busy-loop-brings-elections.md) | A loop that was busy for 150 ms looked like a dead process. |

## What there is now

| Question | Before | Now |
|---|---|---|
| Is another gateway better? | Four comparisons of round trips, one of vitals with two ratios, a bar for stalls, and a separate order of successors | `Slowness`: round trip plus vitals, in milliseconds. One is far slower at twice the other and 25 ms more. |
| Would leading make that one as slow? | A wait that doubled and halved between 1 and 64 s | The last leader's slowness is a bar, until the trouble ends. |
| Is the leader alive? | Its loop must beat. | Its process must run. |
| Is this gateway too short of a core to stand? | `Strain`, a second clock of lateness with five constants | The figure that the vitals already have |

`Strain` is gone, and `PeerHealth` compares nothing any more. **The code is not smaller:** the rules are fewer, but the loop's wait, the surge and the signs of life are new.
`Cadence` and `Slack` stay as they were. They deal with stalls of whole machines and with queues in the network, which also delay a sign of life.
`Excuser` and `Usher` were counted among the seven classes, but decide about membership and not about the lead.

## Options

Only the bold ones were built.

| For | Option | Why not, or why |
|---|---|---|
| Full links | Go by probes alone | A leader whose own link has become thin would stay for good, and a deep queue in the network delays probes too. |
| | Stop shipping for a round trip, and measure then | It costs throughput just when that is short, and misses the thin link too. |
| | **Disregard the round trip in a surge; otherwise try once** | A log that grows faster than usual has not been slowed by its leader. Without a surge, only a hand-over can tell. |
| A slow core | The lag of the producers' lines | A slow producer looks the same. |
| | A full loop that commits no faster than usual | So does a loop that serves returning nodes, where a hand-over only adds work. |
| | Timing a fixed piece of work | It would also see a slower processor. But 30 µs in each tick meets a competitor's 3 ms slices about once a second, which is noise. |
| | **The kernel's count of the thread's wait for a core** | A catch-up fills the loop without making it wait. |
| A busy loop | Learn longer gaps | The first of each kind still costs an election, and every real failover after it is slower. |
| | **Signs of life from the links' threads** | They were once rejected for vouching for a stuck loop. So they end after 0.9 s. |
| Smoothing | Add up the excess over time, in place of the windows | On paper, no one budget both ignores a lasting 7% and acts on a sudden 25% within 2.2 s with any margin. |

## Wrong guesses

- **The wait for a core first counted only in a loop that was 85% busy.** On 15 machines a leader that lost 43% of its core was about 81% busy, and screens took up to 785 ms. It now counts once it is longer than the idle time.
- **A follower on a free machine waits too:** 0.03 to 0.05 of the time, while it runs for 0.2 to 0.35. That made every successor look 12 ms slower, so a tenth of the running time is let off.
- **A surge was first measured against the last minute alone.** That would have excused a distant leader for the first 40 s of each market. A rate that has passed without a queue now counts as usual too.
- **Every far slower gateway first stood later in elections.** With a far zone, the worst of 200 simulated failovers went from 634 to 682 ms. Now only one that ails goes last, and it is 629.
- **The brake first lapsed by each gateway's own clock.** An election in a lasting overload then cost a further hand-over. Now only a leader takes it off.
- **Once busy followers no longer deposed their leader, they made it look distant, and cut off.** Discounting any successor whose answer was overdue cured that, but kept a leader that was too slow to read its answers. It now goes by the follower's own sign.

## Results

Five gateways ran on 12 cores of a shared machine, with 3 million quotes a second, 4,000 lists and 20,000 books. Each cell is one or two runs.
The new build also has this release's other work, which made the loop's jobs shorter. So only the simulator shows what each rule gains by itself.

| Real processes | 0.8.0 | Now |
|---|---|---|
| The leader's loop loses half its core | It is full, and stays for all 9 s. | It has time to spare, and stays. |
| It loses 70% | not run | It hands over after 2 s. |
| A catch-up of 8 s | not run | No change of leader |
| Eight judges and eight publishers return | One election | None |
| All five restart, and their readers return | Four elections in 2 s | One |
| Three gateways on full links, for 45 s | Five moves, as the tester saw | One |
| `desk`, p99 in ms, without and with the signs of life and their threads | | 7.4 and 9.3; 8.4 and 7.1 |

With one rule switched off at a time, its tests failed on every seed: 14 for the signs of life, 4 each for the wait, the surge and the bar, and 6 for going last.
Simulated failovers were as quick as before, over 100 seeds: 12 / 21 ms after a kill, and 23 / 30 after a loss of power.

On 15 machines, before the signs of life, the worst screen under a leader that had lost 43% of its core took 504 ms, and 1,850 with 0.8.0. That run still had three elections after 55 to 78 ms of silence.

## What remains

- A processor that is simply slower, with no wait and no stalls, is noticed only once the leader's polls are 0.4 s late, or all its probes 25 ms. Time that a host steals from the loop's core alone may be missed in the same way.
- Links that are full for over 40 s cost one hand-over, which stops the log for about a second.
- If the successor is slow for the same hidden reason, such as a second thin link, a third gateway is not tried.
- Three elections on 15 machines came 125 s apart, each after 116 to 157 ms of silence. Their cause was not found, and nothing in the product has that period. If it was the loop, they are gone. If it was the network, they are not.
- Gateways that start together draw different eras, and one that is elected before it has heard of the highest loses the lead again. That cost one founding 150 ms.
- After three leaders that commit nothing, `Slack` still slows a failover by up to 2.4 s.
