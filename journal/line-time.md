# Sealing by each line's own time

[sealing.md](sealing.md) explains why the cut is a record and who decides it. This entry is about how
the leader knows that a line has finished with a window. All figures from real processes were taken on
a 32-core machine that was shared, at load averages of 35 to 100.

## The problem

Release 0.2.0 was right on the generator, whose quotes arrive the moment they are stamped. A real feed
carries the exchange's times, and arrives later. Both clients sent a heartbeat from the wall clock just
after each close, which promised something that they could not know. With two lines 20 and 400 ms
behind, a review found 21% of quotes late and a correlation of 0.65 read as 0.43. Nothing said so.

The same Python producer against both versions, with 100 quotes a second on each line. A quote is late
if `export quotes` gives it a later version than its time does, or none.

| Case | Late in 0.2.0 | Late now |
|---|---|---|
| Three lines at 20, 150 and 900 ms, each quote up to 50 ms more, for 20 s | 2,211 of 6,000 | 0 |
| The same, with the leader killed four times | not run | 0 |
| A sole line that stalls for 3.5 s and then sends its backlog | 363 of 1,600 | 0 |
| The same for 8 s | not run | 749 of 1,600, counted against the line |
| Two declared lines send history 0.5 s apart, after the cluster has been live | 400 of the second's 400 | 0 |

## Who knows the lag

Three designs were considered.

- **The user states each line's lag.** Nobody knows it, it changes through the day, and a default that
  is safe for 900 ms makes every other feed 900 ms slow.
- **The client measures it** and vouches for its clock less the lag. That puts the same estimator in
  two languages and in every client that others write, and a wrong guess becomes a promise.
- **The client says only what it knows**, that it holds nothing (`idle`), and the server estimates. This
  was chosen. The estimator exists once, and a producer's clock no longer matters.

What is learnt is a function of the log: each batch's record has its time of arrival, and the ledger
keeps the peaks. So a new leader needs no time to learn again, which is when a wrong guess would be most
likely. Batches in a leader's first half second are marked, and their delay is not learnt. Otherwise one
election would be taken for the line's habit, and slow its quiet windows for the next 10 to 20 s.

## Disorder: the first rule counted jitter twice

The first rule was: a line has passed `T` once its newest quote is beyond `T` by the worst disorder seen,
plus headroom. It lost no quote, but it was slow. The newest quote is usually not the luckiest one, so
the wait for it and the allowance overlap. Simulated, with a line 900 ms behind and each quote up to
100 ms more, the worst seal of 25 came 1,078 to 1,103 ms after the close, over ten seeds, although no
quote is later than 1,000 ms. That left nothing of a 100 ms budget for the pipeline.

The clock knows better: while quotes flow as usual, one that is older than the longest delay is not
coming. With that second rule every one of those seals is within 1,070 ms. It is unsafe at the start of
a burst, when the clock has run on and the quotes have not, so it is suspended for 50 ms whenever the
longest delay grows. With only ten quotes a second and 300 ms of jitter, the worst seal is still up to
200 ms after the last possible quote, since a quote that seems overdue is waited for.

A peak was preferred to a percentile, since the aim is no late quote at all. Its price is that one
straggler under 1.5 s slows a line that does not vouch until that delay is forgotten, 10 to 20 s later.

## Quiet or stalled

A source that pauses and one that has nothing to say look the same: the producer is idle. The only
evidence is the line's past. So `idle` does not carry a line beyond the time at which its next quote was
due. The usual gap is a mean weighted by time, because a tick that arrives as two batches would
otherwise halve it.

How long to believe in a stall is a plain trade, and 4 s is a judgement, not a measurement. Each second
of it saves longer stalls, and makes one more result late each time that a busy market falls silent at
once. Waiting for all of `max_gap` would have turned every close of trading into ten seconds of stale
screens. Beside a timely line the wait ends at 1.5 s anyway.

## What it costs

Time from the close to the seal, as median and worst of 34 versions, on a local cluster with one searcher.
The two releases ran side by side.

| Feed | 0.2.0 | Now |
|---|---|---|
| `gen --profile small`, which vouches for its time | 5.4 / 8.6 ms | 5.4 / 8.7 ms |
| Python, giving its own times with no lag, 200 sends a second | 7.9 / 12.7 ms | 9.3 / 25.8 ms |
| The same at 10 sends a second | 6.7 / 9.2 ms | 20.0 / 31.4 ms |
| `gen --lag 20,150,900 --jitter 30 --disorder 20` (no quote after 950 ms) | | 979 / 997 ms; on a screen at 999 / 1,045 ms |
| `gen --lag 20,150,900 --jitter 100` (none after 1,000 ms) | | 971 / 1,010 ms; on a screen at 997 / 1,063 ms |

In both lagging runs, 44 of 44 digests equalled the file's. The third row is a real cost. A line that
seldom sends is passed by `idle`, which comes every 10 ms and is discounted by the worst recent delay,
and on a loaded machine that delay is several milliseconds. The old figure was bought with a false promise.

## Wrong guesses

- **"A line's time never goes back."** It seemed a natural invariant. But a producer that is open and
  idle for a few seconds before its 15-minute delayed source begins had then passed the present, and its
  first quote sealed a quarter of an hour that had yet to arrive. What a line passes by idleness alone is
  now taken back when it moves. The first test of this sent one quote, and so missed it.
- **"Any quote behind a heartbeat shows that the heartbeats run ahead."** This was meant to rescue
  clients of 0.2.0, and does. But the simulator's producer backdates 2% of its quotes by up to 3 s, and
  every window then waited 1.5 s. Only a line's newest quotes count as evidence now.
- **"An idle line need not be named."** A line whose stall was cut short after 1.5 s then left results
  without its quotes and without a mark. It is named, at the price that a busy line which merely falls
  quiet is named for up to three versions.
- **"Every line that was heard from lately is making progress."** A killed producer then cost 1.5 s,
  where it had cost 250 ms. A closed connection, or a line whose quotes are all refused, gets 500 ms.
- **Empty windows at the leading line's time.** With two quiet delayed lines 3 s apart, the next version
  to seal kept moving ahead of the slower one, and none was ever sealed. The slowest sets it.

## What is left open

- The first pause or the first disorder of a kind that a line has not shown before can still make quotes
  late. They are counted, and the line is then allowed for.
- A history line that moves holds live lines for as long as it takes, even when all that it sends is for
  windows that are sealed already.
- Undeclared history lines are safe only if they overlap. One that ends before the next opens is sealed.
