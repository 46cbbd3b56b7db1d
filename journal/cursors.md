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

## A line that moves to another log

**Problem.** A cursor lived in the log that stored it. When `sites add` took over a line that `feed --follow` carried, the site had no cursor, and
the whole file was stored again without a word. The manual said so, which helped nobody. Moving back was worse: the main log had a cursor that was
valid and stale.

| Option | Why not |
|---|---|
| `feed` asks every log in the cluster file | It would be written again in Python and by every other producer. A site that has been removed is not in the file. |
| The main log pushes all cursors to all sites | They change with every batch, and one that is a moment old stores that moment twice. |
| **A site asks when a line opens, and passes its own cursors up** | Opening a line at a site takes a round trip to the main log. |

A *mark* is a cursor, the run that last stored a quote, and a time. The newest mark wins, and the new run's first record holds the cursor, so the
clients did not change. A site is never given its own marks back: after a restore its producers must send again what it lost.

A cursor is right only if the old run can store nothing more. The main log ends its own run before it answers, so a new producer fences the old one
as in one log, and a killed one needs no `retire`. It cannot end a run at a site, which may be cut off, so there the new producer waits until the line has ended. "Ended" comes
from the site's leader before it is committed, and marks come only from what is, so the first design could admit a line between the two. An ended
line therefore says which mark to wait for.

It is the opening that waits, and not the first receipt, which was the first plan. Twins that have numbers in another log must be refused, and
by the receipt their run would have been logged, and be missing ever after.

A site that cannot reach the main log opens the line after a second, with its own cursor and a warning. Waiting would be safe, but every
restart would then depend on the ocean. At first it warned only of lines that were new to it, which missed one that had left and come back.

## A missing cursor is not an empty one

[The outside check](audit-0.5.0.md) stored five rows twice in two ways, both of which the manual admitted. In each a log that did not know a line's
cursor answered that there was none.

**A site that is cut off** now opens only a line that was last its own. Any other waits for the main log, a new one too, since the site cannot
tell new from moved; its producer holds the quotes, and results name the site. "It has a cursor here" was the first rule, and missed the line that had left and
come back, so the main log's receipts list the site's lines that have newer marks elsewhere. Two cases were left, with the warning, until [holds](#holds). A line may leave and return
within one cut, which no site can tell from a restart. And the list is in memory, so a site's leader that was restarted during the cut lacks it.

**A cursor that was dropped**, after 256 others:

| Option | Against |
|---|---|
| Keep all, and refuse new names past a limit | One name for each file would stop a cluster for good. |
| A filter of the dropped names | It fills up, and then doubts every line for ever. |
| **Keep the newest time that a dropped cursor covered** | A new line with quotes that old needs `--from-start`. They are nearly always late, and change no window. |

The main log does the same for the marks that it drops of a site, and tells a site when a line arrives. `feed` acts on that time. Another producer
finds it in the receipt, or in C++ as `forgotten_until()`; the Python client did not show it.

That was not enough, since a producer written from the manual never looks. Both libraries now refuse the first send of a caller that has asked for its cursor, got none, and sends
a quote that old. Raising in `stored_cursor()` would have stopped every new line of such a cluster, also one with today's quotes. A refusal at the gateway
would need no client code, but it cannot tell a producer that resumes from one that never asked.

A dropped mark also takes every older mark of its line with it. Otherwise a site's older one was the newest known, and a file resumed five rows early in silence. A site cannot be reached for
that, so one that has released a line drops its own cursor if the main log has no mark of that line at all.

## Holds

**Problem.** Three ways to store twice were left, and had one cause: two logs could each open a line without the other's word. A line left and returned within a cut. A site's leader restarted and
forgot which lines had left. And a line that had ended at a site restarted there during a cut, and then opened at the main log, which had last heard "ended".

| Option | Against |
|---|---|
| A site that is cut off opens nothing | Safe and small. But a producer that crashes during a cut loses its acknowledgements, which is what a site is for. |
| The main log waits only while it does not hear the site | The cut may begin just after the last pulse, or just after the line has left. Neither side knows when the other noticed. |
| A lease with an expiry | After it the site is as in the first option, and it rests on clocks. |
| **A site holds a line until it has durably released it** | A line cannot leave a site that is cut off, and opening or moving one costs a commit in each log. |

The site draws a ticket, and opens the line once the main log has committed the hold. A producer elsewhere makes the hold *wanted*. The site logs a release when the line has ended, and
then sends its last mark with the ticket, so the cursor and the right to use it travel together. Tickets make old messages harmless: an answer counts only for the request that
drew it, and a release only for that hold. The release is always logged, even of a line that the site never opened, since only a commit shows that the sender still leads.

- **A site's own log is not proof of a hold,** as it may be a backup from before the release. Its gateway must also have heard that ticket from the main log since it started. So a site that
  restarts whole during a cut makes new runs wait. Runs that resume do not ask.
- **A main log that was restored or upgraded lacks holds.** It makes one for each line that the site lists and has not released.
- **Holds have a record of their own.** Marks are stored only when all the site's parts have arrived, and a site with a long backlog would have opened no line.
- **`retire site.NAME` frees all holds.** That is the operator's word that the site has stopped, as `--gone` is for a gateway.

`WanderingLine` moves a line 40 times among cuts, elections and resets, and asks for the exact cursor each time. Its first 60 seeds gave no wrong cursor, and two stalls: a list of holds from a
killed leader came out of a healed partition after its successor's, and hid that the line was wanted. The lists are now kept by gateway.

## `retire`, killed midway

It opened a run and then ended it. Killed in between, it left a run that windows waited for, even on a line that had ended before. Sending both without waiting would shorten that time, and a change of
leader could still part them. The run's record now ends it too. Giving a line up to a site, and a release, use the same record.

## What a restored main log lacks

A site that no longer has the parts which the main log needs goes on after 10 s, and used to say so only in its own log. The first part after the loss now says it. The main log keeps that as it keeps a
hole of twins, so results name the site and its running lines for as long as a window can reach the lost prices.

A main log that is restored to before a `sites add` learns of the site from its cluster file, now before its first seal and not at the next tick. With the old file too, and the site out of reach, nothing that it can read differs from
a cluster that never had the site. Stopping the site's acknowledgements until it is heard would not help, as it cannot tell a restore from an outage. So the manual asks for the present file.
