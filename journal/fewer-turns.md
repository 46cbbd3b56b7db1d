# Fewer turns on the leader's loop

A model did this work. [The next entry](time-to-commit.md) follows a commit through the same loop.

## The problem

At the broker's load the leader's main thread ran for 700 ms a second. About 340 of those went to no quote, result or trade: Raft, encoding, TLS and sockets of small links, and being woken and waking others.
It handled 12,000 messages a second, and nearly each had a wake-up of its own. On this virtual machine one costs about 10 µs to give and 20 to take, and the caches are cold after it.

**The limit.** A commit cannot take less than a round trip of 3 ms, so 330 turns a second lose little. Each needs one sleep, and one wake-up for each of about five threads. That is 23 ms a second. Two copies of the entries and 4,000 messages bring it to about 50.

## The rig

Five gateways with TLS on 12 cores of a shared machine, with their logs in memory. They take 3 million quotes a second over 100,000 instruments, 4,000 list views, 20,000 books and 5,000 trades a second. Each figure is one run of 6 s, and runs of one build differ by about 0.03 of a core.

| | The loop's share of a core | All the leader's threads | Sleeps a second | Receipt, ms | Trade, p50 | List result, p50 / p99 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 0.72 | 1.36 | 1,330 | 2.1 | 2.3 | 36 / 82 |
| All links on threads | 0.61 | 1.35 | 1,930 | 1.8 | 2.0 | 31 / 84 |
| And a turn every 2 ms | 0.48 | 1.06 | 425 | 3.5 | 4.0 | 31 / 84 |
| **Every 3 ms,** under the profiler | 0.48 | 1.04 | 290 | 4.9 | 5.6 | 37 / 74 |
| Every 4 ms | 0.43 | 0.94 | 244 | 5.9 | 7.0 | 31 / 68 |

Again at the end, with the cheaper quotes, catalog and results of other entries, and a heavier load of trades:

| | The loop | All threads | Sleeps | Receipt | Trade | List result |
|---|--:|--:|--:|--:|--:|--:|
| No rests | 0.38 | 1.16 | 3,600 | 1.3 | 1.7 | 18 / 39 |
| Every 3 ms | 0.22 | 0.77 | 360 | 4.1 | 5.5 | 18 / 34 |
| **And each thread woken once a turn** | 0.21 | 0.80 | 350 | 4.5 | 6.0 | 19 / 53 |

**The price** is 3 ms on a busy cluster's receipts, and 4 on its trades. A seal was committed in 2.0 to 2.3 ms in all three.

## What was chosen

**The whole loop is paced, and not the log's turns.** An earlier trial spaced only those. It saved about as much, but results then took 62 ms for 33, and every message still woke the loop. Now the loop finishes its work and sleeps on a condition variable, where no socket, timer or lane wakes it.
So nobody pays to wake it either, and no role has to know. It needs no change of `Env`, and is like the links' threads in that the simulator does not see it: it only delays input, which the simulator does anyway.

**The loop asks the gateway before each rest.** My first idea was a fixed window around each whole second, in which it would stay alert. That would have left a fifth of the time unpaced, and still have delayed a late line's seal or a slow judge's result. The gateway knows exactly:
there is no rest from a window's end until its seal is committed, nor while a result is uncommitted. A leader that is catching up is always past a window's end, so it never rests. A link's thread ends a rest when a result or a question arrives, or its read-ahead is full.
The first version looked only at the log, and missed results that wait behind a batch on a lane.

Followers do not rest. Their loops have room, and each rest would add to a commit.

**Links come home.** Only heavy links used to move, and they stayed. Moving all of them for good would have put two more wake-ups into every crossing of a small cluster, after any backfill.
A returning link would have to wait for the messages that were parsed ahead, and a paused one could wait for ever. So it keeps its queue, and only the loop that serves its socket changes. The same move lets a producer's link have a thread to itself.
`desk` gave 7.4 / 10.0 ms before and 7.3 / 8.9 after, over 20 windows each.

**Each thread is woken once in a calm turn.** Frames wait for the turn's end, for 1 ms at most. In the profile those wake-ups went from 36 ms a second to about 17, together with [halving the copies](time-to-commit.md). By itself it gained 0.01 of a core, which is within the noise.

## What was not

| Option | |
|---|---|
| The loop wakes one thread, which wakes the others | Built, and [taken out](../experiments/relayed_wakeups). By the profile it saves 9 ms a second. But a stall of that thread silences the leader to all followers at once. A run on machines with it had two elections without a fault, though I did not show that it caused them. |
| No beat after a shipment | Not built. In a paced turn a beat costs no wake-up, and all of them now take 3 ms a second. Entries are answered only after their sync, so `Cadence` would need a second rule. |
| Entries encoded once for all followers | Not built. The leader now encodes two copies, for 7 ms a second, and their headers differ. About half of that is the zeroing of the frame. |
| Two link threads for four | One run gave 0.45 for 0.49, but the followers' shares fell as much, so it may be noise. Catching up needs the four. |
| A thread that spins while the loop works, so that nobody need be woken | Not built. It would burn a quarter of a core, on machines whose tunnels need it. |

I had suspected timers and metrics. Arming timers took 0.5 ms a second, and the metrics 1.7.

## What stands in the way

This part of the loop is now about 85 ms a second, by call chains: waking link threads 17, waking lanes 12, sleeping 9, acknowledgements and polls 8, encoding 7, submitting and storing entries 10, beats and ticks 6, and many smaller items.
Most of it goes by the turn, and each further millisecond of the period costs a trade about 1.5 ms.
