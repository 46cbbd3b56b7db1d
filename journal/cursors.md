# What a producer may claim, and how it resumes

All figures are single runs on a 32-core AMD EPYC VM that other jobs kept at a load of 40 to 65. They
show the size of each effect and no more.

## A line vouched for times that it knew nothing of

**Problem.** Both clients sent a heartbeat from the wall clock as each window closed. That is true of a
producer that stamps its own quotes, as every test did, and false of one that relays an exchange's
timestamps. Three Python lines at 20, 150 and 900 ms behind the clock, each with up to 20 ms of jitter
and 100 quotes a second, ran for 25 s with a window of 10:

| Client and cluster | Quotes counted late | Digests equal to the file's | Age of results |
|---|--:|--:|---|
| Release 0.2.0 | 2,701 of 7,500 | 1 of 26 | 5 to 18 ms |
| Now | 0 of 7,500 | 25 of 25 | 1,185 ms for the first two, then 907 to 942 |

**Options.** Only the last was built.

- *No heartbeats at all.* Right, but one quiet line would hold up every window.
- *The client measures its lag and vouches for the clock minus that.* It is still a guess dressed as a
  promise. It would be written twice, and again by everybody with a producer of their own, and a new run
  would forget it.
- *The client says only what it knows.* "I hold no quote" is always knowable. The gateway has every
  line's past, in the log, and turns that into a time. A client vouches only where it cannot be wrong: it
  stamps the quotes itself, its caller has announced the next one, or its caller vouches.

Python sees whether a time was given, so it needs no option. One given time ends its use of the clock
until `go_live()`. In C++ the caller always gives times, so the safe reading is the default and
`clock_stamped` is a choice.

"I hold no quote" was harder than it looks. A caller that is blocked in `send` or `flush` is not reading
its source, and one that has just been released or whose process was paused has a backlog. So a line is
idle only after 10 ms with no send and no wait, and not on the first beat after a gap of 100 ms. The
period was first 25 ms, and became 10 because for a sparse line with no lag it is the whole added
latency. The price is paid by an idle Python producer, which went from 0.6% of a core to 5.5%. Python's
`send` went from about 255,000 quotes a second to 225,000, and `send_many` stayed near 680,000.

**What it costs a line with no lag.** The gateways are cautious of a new line for its first 3 s. Three
simulator tests whose producers stamp from the clock saw a worst seal of about 590 ms until they set
`clock_stamped`. A followed pipe with no lag gave results at 530, 269 and 264 ms, and then 13 to 37.

## Cursors

**Problem.** A run numbers its quotes from 1, so a restarted producer could not learn what the last run had
stored. Its own last receipt is not enough, because batches in flight are stored after it dies.

**Choice.** The cursor rides in the batch and is stored in the same record. A new run is told it in the
answer to `OpenLine`, which comes only once that run is committed, and so after the last thing that the
old run can ever store. The alternative, numbering quotes across runs, serves a file but not Kafka, where
a message holds any number of quotes or none.

The client never splits a send that has a cursor, and refuses one over 65,536 quotes. Splitting it, with the
cursor on the last part, would repeat the earlier parts after a crash. A cursor with every `send` slows
Python to about 150,000 quotes a second.

A first draft wrote a cursor into a batch only if it differed from the previous batch's. That is wrong for
A, then B with no quotes, then A again: B would stay stored. Every batch now carries the latest.

## Knowing a file again

| Identify the file by | Why not |
|---|---|
| Its path, size and time | A file that grew is lost, and one that was rewritten in place is mistaken. |
| A byte offset and a hash of the bytes | Quotes are sent sorted, from archives and folders, so no offset matches a batch. |
| A count of quotes alone | Any other file is mistaken for it, and loses its start without a word. |

The bookmark is a count, a hash of the first quote, a running digest of all quotes so far, and the shift.
A new run reads its own input up to the count and compares. That took 0.27 s for a week of minute bars
(2.7 M quotes) and 1.1 s for 19.2 M quotes, reading included.

A file with the same first quote and another digest is refused, with `--from-start` as the remedy. Sending
it whole would be what 0.2.0 did, but a file that grows by slightly disordered rows would then be stored
again on every run. A followed pipe is never resumed: a consumer that starts each time with the same
snapshot row would have its live quotes swallowed as already sent.

A paced run keeps the first run's shift, or its quotes would be stored again at other times. It clears the
bookmark at the file's end, so that a demonstration can be played twice.

A run that finds nothing left to send has no time of its own, and its end would close no window. So it
vouches for the last quote that it skipped.

## Waiting for results

`feed` first polled for each view's newest result. Only the leader answers that, so a producer that was cut
from the leader stored its quotes through a follower and then waited in vain; an existing test caught it.
It now follows one gateway, which also tells it when views change.

Progress was first a share of the file's span of time, and jumped from 52% to 97% over a weekend. It is now
a share of the quotes. The week of minute bars took 34.5 s to its last result, against 23.4 s for `replay`.

## Following

A pipe wakes its reader. A file is read every millisecond, because inotify does not see a writer on another
machine. At 100 rows a second, from reading a row to its acknowledgement took 2.9 ms at the median and 10 to
11 ms at the 99th percentile, for both.

## The table of symbols

A connection's table only grew, and a producer died at its 65,537th symbol. Evicting single symbols needs
bookkeeping for every quote and a message for every eviction. Starting an empty table when it is full costs
one resend of the live names. Each batch that awaits its receipt keeps the table that it was cut with, so a
new leader can be sent batches from either side of the change.
