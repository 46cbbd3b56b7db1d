# A line's time outlasts its run, and one quote does not move it

[line-time.md](line-time.md) explains how the leader measures a line. This entry is about two things
that it got wrong, and about making its rules fewer.

## The problem

A review of 0.3.0 reproduced four faults.

| Steps | Result |
|---|---|
| Two declared lines are 900 and 910 s behind. The slower producer restarts while its source is quiet. | Ten results lacked its quotes, and named no line. |
| A line that is 15 minutes behind sends one quote stamped now. | 897 versions became `no quotes`, while 11,880 more quotes were acknowledged. |
| With 64 lines in use, one sends late quotes and ends, and another opens before the seal. | No result named the late quotes. |
| A file is fed twice, a second apart. | Both runs succeeded, and results stopped for good at 113 of 390. |

Each could have been mended with one more field. But they share a cause: a line's time was the greatest
stamp of its present run. It was as short-lived as the run, and as fragile as a maximum. `feed` already
had a patch for the fourth, a heartbeat for the last quote that it skipped, which no other producer knew to send.

## What outlasts a run

The time, the lag and the habits now pass to the next run. Three details took thought.

- **History has no lag.** A file of 2022 is four years behind, and the live run that follows it is not. If it inherited that, it would
  be named as missing until its first quote. But a delayed feed also opens as history, and never catches up. Only the producer's
  `live` tells them apart, and that had been known to one leader alone. It is now in the record.
- **An inherited lag holds windows back, and never moves them on.** Otherwise a new, idle run would go on sealing empty
  versions after the end of the old one's data, and the continuation would be late.
- **What a run had passed belongs to the log.** The next run may send something older, or not ask for a result at every version, or the line may
  lose its place. Two versions in the ledger, the furthest that any departed run passed and the furthest that it wanted paced, cover all three.

For the lost late quotes, the obvious cure was not to evict a line that has something to report. It was not taken, since replaying
an old log would then evict another line than 0.3.0 did, and a later record could name a line that was gone. The choice of
victim is as before, and its count waits for the next seal beside its cursor.

## Outliers

Options, of which only the last was built:

| Rule | Why not |
|---|---|
| Refuse a quote far ahead of its line | It loses data after every real gap, and a file of the same quotes would keep it. |
| Take the second newest stamp | One message with a bid and an ask, or a snapshot of 500 symbols, defeats it. |
| Believe a jump after some seconds without contradiction | A sparse delayed line is silent for that long as a matter of course. |
| Believe a jump once later quotes go on from it | Chosen. The quote is stored and counts for its own window, and only the line's time waits. |

How much confirmation to ask for is a trade. Asking for quotes that span 250 ms beats a whole snapshot, and costs a flowing line 250 ms once.
But every bar of a history is a jump, and the last would stay unbelieved until the next came, a minute or a day later. So lines that flow get the strict rule, and history and bars
need only a second quote. Two outliers in a row therefore still move a line of bars.

Working through the cases on paper found four traps before any test did.

- A lone symbol's bars would have stayed one bar behind for ever, since each was judged by the lag of the one before. A leap now carries its own lag.
- The outlier can be a run's first quote. So until two quotes agree, the time can also move back.
- After a stall the clock explains any stamp up to now, so an outlier in the backlog's first batch was believed. The clock now counts only until a quote goes on from where the line stood.
- The book's bound relied on a line that fills it having passed its first window. Quotes that are never believed break that, so a book of twice the limit is sealed without waiting.

The mirror image was there too: one straggler set a quiet line's lag to the length of its silence, so that it was named in every result. The lag now changes only when the time does.

A heartbeat is not doubted. It is the producer's promise, and closing windows at once is what it is for.

## Fewer rules

| | 0.3.0 | Now |
|---|--:|--:|
| Fields of `LineWatch`, beside its state | 17 | 8 |
| Named lengths of time in the rules | 21 | 10 |

Part of that is a move and not a saving: what depends only on arrivals is now in the ledger, which has twelve more fields, and so survives a change of leader too. Part is
constants that had the same job and nearly the same value, and two lengths are now multiples of others. One rule is gone. A line was waited for after an
outage only if the cluster had marked it as held up, with a second timer against doing so for ever. Now any line that gains on the clock is waited for, for 30 s from when the first line became timely.
That is the state `Recovering`.

Merging the 4 s of a stall with the 5 s of history's patience was considered, and left: it would have changed two documented limits to save one name.

## A heartbeat needs no grace

`grace_ms` allows for quotes slightly out of order. It was also applied to heartbeats, so the clients waited 5 ms to send theirs, and every result paid. Time from the close to
the seal, over 12 or 13 versions on one shared machine:

| Feed | Before, median | Now, least to worst |
|---|--:|--:|
| `gen --profile small` | 5.4 ms, from [line-time.md](line-time.md) | 0.17 to 0.31 ms |
| Python, stamping 200 quotes a second | not measured | 0.23 to 0.54 ms |

Four smaller delays had been hidden behind the grace. The generator made its next second before it vouched for the last. Python's event loop waits in whole milliseconds, and its heartbeat queued
behind the 2 ms for which a batch lingers. The C++ client put its heartbeat off by 10 ms if a quote was in its inbox.

The price is a race in C++, where the caller stamps the quote: one that is stamped before the second and handed over after it is now late, where it had 5 ms. It is counted, and if it recurs the
gateway allows for it. Restamping such a quote would have hidden that by changing the user's data.
