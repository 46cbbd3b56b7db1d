# Late trades, and changes that trades starve

**The problem.** A batch of trades may reach the log long after its sender has given it up. In 0.8.0 it depended only on its own stream and on one
fence for all books, which a `put` wrote at most once a second. So it undid later trades of other streams, and later puts. The other way round, a
`put` is void if any trade comes while it is on its way, so steady trades starved it. Models that tested 0.8.0 showed both.

## What voids a batch

| Option | Against |
|---|---|
| A deadline by the cluster's clock | A caller may give up after 0.3 s, and safety would rest on clocks. |
| Every change writes the one fence | Trades at two publishers would void each other all the time. |
| A fence for each user, or each book | The same for one desk at two publishers, or for one busy book, which is where most trades go. A user's fence also misses a colleague's later trade. |
| Readers drop the overtaken positions of a late batch | A stale publisher cannot know which changes came before the request did. It would drop trades that should count. |
| **The leader compares positions** | It parses the batches that the change has not seen, usually none to three. |

The leader voids a batch if, since the revision that its publisher had seen, one of its positions was traded, or one of its books was put, patched, dropped or held
(`catalog/trades.cpp`). The verdict is logged as a condition that fails, so replicas do no such work, and the rule needs no format. A `put` that changes
nothing writes `fence/restated/ID`. Batches no longer depend on a fence that every drop writes, once all gateways are known to be new.

A voided batch is made anew if its caller still waits. But a caller whose machine has died seems to wait. Only the caller can say that it is alive, so
batches now honour `Seen-Revision` by the same rule, and both clients send it. The last answer's revision will do, so a steady stream makes no further request.
For callers without the header, a change that the log has kept waiting for a second counts as having seen the revision at which it came.
It then gets 503 if it is overtaken. Giving every request that treatment was dropped at design: callers who share a position would get 503 in the calm.

What remains: a request without `Seen-Revision` that is held up *before* a publisher reads it, on a connection that stays open. No server can tell that from a new one.

## Holds

A `put` must be void after a later trade, or a `put` that was given up would undo it. So it cannot simply be ordered after the trades, and something must pause them.
A change that trades have voided writes `fence/hold/ID`. Publishers keep other trades in that book waiting, and the leader voids those on their way.
The change removes the hold, which otherwise lapses after 3 s. A caller with `Seen-Revision` gets the hold with its second 412, so that one stale request pauses nobody.
Batches can now void each other, so a batch holds its contested books too, at its third conflict.

A model that tested the first version found two faults in it. Four streams over the same books each held some and waited for the rest, until the holds lapsed: 16 batches each in 15 s.
Now the batch with the oldest hold goes first, and they made about 70, where 0.8.0 made 600. And patches of single books starved a batch of 300 books, since any of them voids it.
Such a batch now *claims* all its books in one entry, for which only new changes of single books wait. To compare a patch's positions, the leader would need each book's recent past.

Each repeat after a conflict waits twice as long, from 4 ms to half a second, with jitter. In a pool, the batches that caused the conflict sit out, and the rest go next by themselves.
At first they went with whatever had come meanwhile, so one user's endless clashes could have starved the others.

## Cost

Twelve senders at three publishers, ten trades a batch, 1,000 books of 500 positions drawn by Zipf's law. One run of 5 s each, on one machine under a load of 75.

| Senders trade | 0.8.0: trades a second; p50, p99 in ms | Now |
|---|---|---|
| Their own positions | 5,640; 21, 41 | 5,760; 21, 30 |
| Any position | 5,650; 21, 41 | 5,690; 21, 32 |
| One and the same position | 5,640; 21, 33 | 3,220; 26, 135 |

The senders wait for each answer, so the first two rows show the pool's 20 ms, and no limit. A `put` of 45,000 positions took 70 ms in both.
