# Sealing

When a window closes decides both the latency of every result and which quotes it holds. With several
producers and three gateways, there is no one clock or one connection to ask.

## The cut is a record

The leader decides, and writes a seal into the same log as the quotes. Replay then makes the same cut
with no clock at all, and the rule for deciding can change without changing any stored value.

That split the code in two. `Ledger` is what the records add up to, and is the same on every replica.
`Sealer` remembers only when things happened, lives for one leadership, and is never stored. Every
awkward rule below went into the `Sealer`, where it cannot make replicas disagree.

The seal carries the whole vector of returns. Holding only the version would be smaller, but history
would then need the quotes replayed to be read. The vector is a few kilobytes a second beside about
2 MB of quotes at the desk rate. Every replica recomputes it, and stops if it differs.

To write the vector into the seal, the leader must know the prices of records that are not yet
committed. Waiting for them would put two commits in a row on the critical path, so it keeps a second
copy of the ledger, applied as it appends and thrown away with the leadership. Receipts come only from
the committed copy. The price is one more pass over each quote, 10 to 30 ns (`bench_quotes`).

## Where the plain rule goes wrong

These were the rules up to release 0.2.0. [line-time.md](line-time.md) tells what real feeds added to them.

The plain rule: seal when every line has passed, or `max_wait` after the first did. These cases came
from working through the faults on paper, not from failures. Each has a test in
`tests/unit/gateway/sealer_test.cpp` or `tests/sim/gateway`, except the last.

- **A fast clock.** A line 900 ms ahead is accepted, and passes T at T - 900 ms. Its wait is over before
  T, so the seal comes at T exactly, 5 ms before any honest line can pass. The wait now starts when the
  cluster's clock has passed too.
- **When is a missing line back?** "When it passes before the seal" never readmits a healthy line that
  is a millisecond behind the first, since the seal no longer waits. "When it has passed the last sealed
  version" readmits a line that lags by 400 ms every second, and every result pays 250 ms for nothing.
  It is back when it passes the last version within `max_wait`, even if the seal did not wait for it. A
  line gets two misses first, so that one hiccup does not cost it the next window as well.
- **One timer for the next version** is simpler than remembering when each was passed. But with a
  `max_wait` longer than the step, a lagging line is then never missed, and holds every result behind.
- **A resend after an outage.** One line's backlog passes ten versions at once, and ten waits expire
  together while the other is still sending. For windows that closed with no leader, the wait runs from
  a line's latest progress, up to as long again as the outage.
- **History lines of different speeds.** The book holds prices for unsealed windows, so it needs a bound.
  Pausing every producer at the bound deadlocks, since the slow line is the only one that can free it.
  Only lines that have passed the oldest open window are paused.
- **Our own push-back** would make lines look late. Nothing is sealed during it, and waits start again.

## Quotes from the future

Closing the connection wedges the line, as the producer resends the same quote for ever. Dropping the
quote with a message is not enough either: if the message dies with the leader, the next receipt makes
the quote look stored. So the refusal is part of the record, the quote uses up its number, and every
receipt carries the count.

## Failover

A producer that finds a dead leader by its own timeout adds that to the election, and a paused leader
closes no socket. So producers stay linked to every gateway, and the new leader announces itself.
Judges likewise send each proposal to all gateways, and a new leader logs the one it holds.

The worst delay from a window's close to its step reaching a follower, in simulated time, over 40 seeds
each, with two lines and the fault from 50 ms before the close to 12 ms after (`sim_gateway_test`,
`LeaderLoss`). No version was skipped, no line missing and no quote late.

| The leader | Worst delay |
|---|---|
| killed | 25 ms |
| loses power | 167 ms |
| paused for 3 s | 170 ms |
| cut off | 167 ms |
| cannot send to its peers | 171 ms |
| disk stalls | 16 ms |
| stops on request | 17 ms |

## What is left open

- A producer that can reach the followers but not the leader waits, since followers do not forward.
  Since closed: it can ask a follower to forward.
- A line that dies is named in every result until it is opened and ended. Forgetting it after a while
  would hide a lost feed, which is worse.
- An instrument joins in the first version that it has a quote for, not when its symbol is logged.
  Otherwise a step would depend on how far ahead of the seal a history line had run.
