# What gives way when cores are short

Times are in milliseconds, from a 32-core AMD EPYC virtual machine. The default cluster of `comove up`, its feed and 200 screens were confined to 8 cores, which is about half
of what `stress` needs in a crash. Two such clusters ran at once, and shared a disk.

    taskset -c 0-7 python3 bench/end_to_end --seed 6011 --profile stress --gen='--tails 4 --crash' --after 18 --seconds 14 --screen-threads 16

| Three runs each | Groups, p50 | p99 | Acknowledged, p50 | p99 | Versions with no graph | Elections |
|---|---|---|---|---|---|---|
| Neither change | 888, 464, 397 | 1,468, 1,118, 848 | 140, 32, 83 | 1,464, 477, 687 | 4, 0, 0 | 0, 0, 0 |
| Niceness | 451, 209, 197 | 1,028, 921, 557 | 30, 12, 13 | 310, 266, 223 | 4, 0, 0 | 2, 0, 1 |
| **Niceness and reluctance** | 206, 161, 252 | 862, 976, 972 | 12, 10, 12 | 177, 276, 563 | 5, 0, 3 | 0, 1, 0 |
| And a judge's front 4 steps below the log | 533, 201, 304 | 1,888, 510, 916 | 13, 7, 12 | 159, 84, 156 | 3, 0, 2 | 0, 0, 0 |

No groups were late or skipped. Whole results took 2 to 5 s in every row, and the farm was heard in under a third of the versions.
The last row helps acknowledgements and costs the groups, which are the main job. On all 32 cores it changed neither. It is not in the product.

## Niceness, but only for large graphs

Work on a graph runs 8 steps of `nice` lower, and the farm 12. What falls behind then skips versions, as it always did. Niceness also lets every other program on the machine delay that work,
and a thread cannot take it back.

| Option | Why not, or why |
|---|---|
| Always (`experiments/niceness`) | A small file's backfill beside busy programs gets a sixth of its share. One test ran out of time so, we think. |
| Once the node has been slow, or busy | That depends on the machine's mood, so a test would get it by chance. |
| [The idle class](priorities.md) | It can starve a thread, and so needs a second shift of them. |
| **From 10,000 instruments on** | A smaller graph is too little work to be the overload. The rule depends only on the data, and no test but its own has such a market in real time. |

Several views of a small market are therefore not shed. A crew's threads take the niceness of whoever gives them tasks, so no role has to know its threads.

## The elections

We had guessed at the backfill, or the shared disk. For the runs above, each gateway logged every late tick with its thread's processor time and its wait for a core, from `schedstat`.
In all three elections of the second row **the leader's loop was runnable, and had waited 64, 96 and 111 ms for a core.** A follower had been waiting 20 to 60 ms at the same time.
Without niceness there was none. Our explanation is that stalls are then so common that the leader never announces a [short patience](failover.md), but we did not record the patience.

| Option | Why not, or why |
|---|---|
| A longer patience under heavy load | It slows real failovers at `stress`, and one silence was already 143 ms of the 150 allowed. |
| Beats from a thread of their own | They would vouch for a loop that is stuck. |
| A starved gateway counts as unfit | A leader could then hand over to nobody when it is stopped. |
| **A starved gateway is reluctant to stand** | It would lead no better. Only standing is delayed, so the rules of voting are untouched, and a gateway on a healthy machine takes over as before. |

`Strain` adds up a gateway's own lateness over about 2 s. Beyond 75 ms it waits four times the excess before it stands, up to 600 ms, unless the leader's link has closed. It adds the same to the
round trip that it reports, so that a leader does not hand over to it for speed. That half has no test or measurement of its own.

The price is that an overloaded cluster takes up to 600 ms to replace a leader that has lost power. So does one whose only healthy follower has the shorter log.

**One of the six runs with it still had an election.** The leader was silent for 136 ms while the followers ran on time, which is what a fault looks like. Its own line of the log was not kept,
so we do not know what held it up.

The first test of who takes over cut the leader's power, and failed in 3 to 10% of seeds. We guessed at the shorter log, and a fix for that changed nothing. The simulator closes such a machine's
links after 0 to 5 s, and an early close rightly ends the reluctance. The test now pauses the leader, and passed 300 seeds.
