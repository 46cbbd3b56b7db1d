**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# Priorities in place of timers

## The problem

With eight views on three machines of four cores, the slowest view took 173 ms at the median, and its choosing 156.
Three timers were meant to keep other work out of the way, and none did:

- `Courtesy` held a correlator back until the groups had reached the screens. It had never held one. The correlator
  subscribed to whole results only, so it never saw an early result, and a view without one was exempt.
- Judges and correlators began to prepare 100 ms after a step. With eight views, that was while the later ones were
  still being chosen.
- A judge chose one view at a time, on a crew that spun with `yield` between its stages.

Prototype figures, on release 0.4.0: mending `Courtesy` took `stress` on one machine from 64 to 40 ms. With a later
delay and a thread for each view, the last of eight views went from 185 to 96. Whole processes in the idle class took
acknowledgements at p99 from 116-147 to 23-47, but whole results came 4 s late after a backfill. Niceness alone did not
help the groups. A `yield` beside a busy searcher lost a time slice, 86 against 23 in a model. Idle-class spinners
that kept every core awake made the bare path slower, 28 for 17.

## Why the idle class, and why it is not enough

Only `SCHED_IDLE` makes a core count as free when the kernel places a waking thread
([searcher-priority.md](searcher-priority.md)). But its weight is 3 against 1,024, so beside one busy thread it gets a
time slice about once a second. And an unprivileged thread cannot leave it. The ways around that:

| Option | Why not |
|---|---|
| Lift the thread when it is behind | Needs `CAP_SYS_NICE` or `RLIMIT_NICE`, which `comove up` in a terminal lacks. Kept as a bonus. |
| Lend it priority through a PI futex | On paper: only real-time waiters boost. |
| A session for each node, and the autogroup's niceness, which anyone may lower and restore | On paper: autogroups are off under a `cpu` control group, and a group's idle threads would no longer yield to another group's. So `up` keeps all nodes in one session. |
| Judge spare time from `/proc/stat` | Our own idle threads would read as a busy machine, just when priorities matter most. |
| A probe that yields and times its return | What `yield` does differs between CFS and EEVDF. |
| A probe that always runs | It must ask for more than a slice, or even a busy machine passes it. That is 1% of a core in each of a dozen processes. |
| **Two shifts of threads on the same jobs** | Chosen |

A `Background` has idle threads and as many ordinary ones. The node's loop compares its jobs' wall time with the
threads' processor clocks, and hands the queue to the ordinary shift when they starve. A probe runs only before the
first job after a pause, and once a second during a relief.

The job that is running when another program takes the machine is the weak point. A crew keeps one invitation open
while it has tasks left, so the relief finishes those. The serial rest stays on its starved thread, unless the process
may lift it. The packaged service may.

`desk` as `nobody` on four cores, with a spinning process on each core for 12 of the 20 s:

| | Groups, p50 / worst | Whole results, p50 / worst | Searchers heard, least |
|---|--:|--:|--:|
| 0.4.0 | 94 / 197 | 165 / 323 | 2 of 2 |
| Two shifts (with that day's other changes) | 29 / 96 | 78 / 693 | 2 of 2 |

The 693 is the price of the idle class. It is one run, and a long serial job could do worse.

## A wrong guess: relief at half a core

We first relieved jobs that had under half a core for 0.4 s. In a crash at `stress` on 3 x 4, some 14 idle threads
share two and a half cores, so the single-threaded ones tripped that rule. Their ordinary threads then starved the
others, which were relieved in turn, and a profile showed the choosing judge with half a core. Idle peers leave a thread a tenth or
more, and an ordinary hog 0.3%, so the line is now at a tenth. A relief ends at a third.

## Inversions

- **Asio's `post`** interrupts the reactor while it holds the scheduler's lock. From an idle thread, the loop that it wakes can take its core
  and then sleep on that lock. Jobs end through an `eventfd`.
- **Condition variables** before glibc 2.41 can make the signaller wait for an earlier sleeper to run, and libstdc++'s
  semaphore yields. `Workers` uses `sem_t`.
- **A crew** took a lock for each task. It now counts with atomics, and the queue's lock covers no system call.
- **`malloc_trim`** holds each arena's lock for milliseconds, so it stays on ordinary threads.
- **The front's state** is used by both classes: see [judges-duties.md](judges-duties.md).
- A thread that frees another's memory can still meet its arena's lock. We left that.

These come from reading the code and the libraries. None was measured alone.

Node loops stay out of the idle class, so a keepalive never waits for spare time. That moved a relay's applying of
flips off its loop, which also removed its 2 ms poll for whether an update had left.

## Figures

Played on one machine, 3 x 4 cores, TLS, 200 screens, 12 to 15 windows each, while other cores were compiling.

| Eight views, the slowest | p50 / p99 | Whole p99 | Acknowledged p99 | Cores | MB |
|---|--:|--:|--:|--:|--:|
| Timers | 173 / 201 | 209 | 109 | 4.01 | 2,948 |
| Priorities alone | 95 / 115 | 208 | 54 | 4.35 | 3,005 |
| With rings before the close, and steps ahead | 38 / 63 | 200 | 30 | 4.47 | 3,170 |
| With duties | 39 / 64 | 215 | 18 | 4.03 | 2,896 |

What is left there is arithmetic: the first judge spent 86 ms of processor time on a version, on a machine with
about three cores for it.

Priorities govern cores only. On real machines a step's copies to the correlators still delayed the network and the
syncs, which the gateways now avoid by sending those later.

## The idle class does not always yield at once

A trace of every switch, with eight views, showed judges, gateways and publishers waiting behind an idle thread some 250 times in the
first 40 ms after a close. Nearly all of those waits were under 0.1 ms, but about five lasted 1 to 4 ms. We take those for turns that
EEVDF owes an idle thread, since an ordinary one that has had more than its share is not eligible.

We asked for slices of 0.3 ms for the idle threads, which they keep if they ask before they enter the class. It was
worse: waits of over 1 ms rose from 30 to 92 in six closes, and all such waiting from 23 to 53 ms a close. The median at the
screens was 35 against 38, within the noise. We dropped it.

## Why a step came 694 ms late in a crash

A judge's loop took its steps and also read, decrypted and parsed every correlator's flips, both copies of each stripe.
In a profile of a crash at `stress` that loop was busy for 350 of 600 ms, and 0.4.0's for up to 142 of 200, most of it in the kernel's
`post_alloc_hook`: such frames land in fresh pages. A step waits for whatever frames are ready before it, and that loop had to share its core too. We did
not catch a wait of 694 itself, so this is the likely cause, not a proven one.

A judge's links to correlators now always run on link threads. Moving them only when busy, as a gateway does,
would miss the first burst. In the next profile of a crash the loop was busy for 19 ms of 200 at most.

**Still missed:** as a crash enters at `stress`, whole results take 2.0 s on one machine of 12 cores, and 2.2 s on 5 x 8, and no searcher is heard
for those versions. The graph itself is that late. In the nine seconds profiled, the two correlators took 4.6 of the 12 cores.
Searchers, relays and preparing compete with them as equals, since the idle class has no ranks within it. Whole results' median in that run was 0.44 s.

## Why correlators burn cores during a backlog

From the code, not measured: a backlog's steps come faster than one a second, and a correlator computes versions for as long as any waits. It skips some,
but never rests. At `stress` one version a second already costs them 2.0 cores. That work now gets only cores that
the gateways leave, so we added no rule to skip more: a fast replay wants every graph that it can get.

## Ways to run threads

Lanes, crews and both shifts are now made of one class, `Workers`. `Crew::Alert` is gone: a helper spins for 60 µs,
about what waking it costs, and never yields. Besides those a node has only event loops: its own, and those for links and screens.
