# Fault campaigns on rough feeds, changing views and lost tails

## The problem

The campaigns of release 0.2.0 passed, and that release was wrong on any feed with exchange
timestamps. They had one load, stamped by the clock and vouched for by heartbeats, and settings that
never changed. Their checker took the log's own cut of each window as the truth, so a window that
left out a fifth of its quotes was recomputed the same way and found right.

All figures here are from a 32-core machine that was shared, at the loads stated.

## A load whose source outlives its producer

| Option | Why not, or why |
|---|---|
| Make the `busy` load rough | The check that it is stored whole compares two streams row for row, and several lines interleave at random. It would also change campaigns whose limits we wanted to keep. |
| The generator's rough feed, small | Kept, for the C++ client with disorder, churn and junk. But it cannot be told to fall silent or lag in the middle of a scenario, and has no cursor. |
| A small exchange that appends to a file for each line, and real producers that relay the files | Chosen for the rest. The file plays the part of a message queue: a producer can be killed at any moment and resumes from its stored cursor, and at the end the log must equal the file. Silence, lag and junk are just what the exchange writes. |

## Judging faithfulness

The checker does two independent things. It counts, from the export, each line's quotes that counted
later than their time says, and requires `late_quotes` to equal that count over the window. It also
computes the returns a second time, ignoring the log's cuts, and requires a mark on any window that
differs. The second would catch a wrong belief, shared with the system, about how long a late quote
matters.

Marks alone would let a cluster pass that marks everything. So the scenarios in which no line is over
1.5 s behind also require that no quote at all counts late, through lost leaders too.

Writing the check showed a hole in the first design of the sealer. A line whose lag jumped from
150 ms to 3 s looked idle, was waited for, and was then left out without being named: two results
lacked its quotes and said nothing. Such a line is now named.

## Skips that were excused

Three reasons were believed whenever our own client gave them, and `pipeline behind` was accepted
for versions that had no quotes. Now `slow reader` and `not kept` need the stated number of newer
results to exist, `changed publisher` is possible only in a client's first 3 s, and the other three
must agree with the log's quotes and settings.

## Lost tails

We first flipped a bit four seconds back in a lone gateway's segment, and got something else than we
meant. The gateway saves a checkpoint about every second, so its state survived and the log got a gap,
which no replay of quotes can cross. That is now a test of its own. The campaign puts the older
checkpoint back too, so that sealed versions are truly lost and are sealed again with other quotes.

To see that these scenarios bite, we built the system with the followers' check for a lost tail
switched off. Both scenarios on a lone gateway failed, as did the restore under running judges and
publishers: the cluster never became ready again. The restore under one running correlator still
passed, presumably because the other correlator had restarted and the judges took its stripes.

## One limit changed

"A line lags 1.5 s" had to give results within 1,000 ms. A window must now wait up to 1.5 s for a line
that is moving, so its bound is 1,000 ms plus that lag; it measured 1,558 and 1,572 ms. The first new
sealer also missed the bound for a line that dies (1,040 ms) and one whose quotes are all refused
(1,568 ms). Those lines make no progress, so the limits stayed and the sealer was changed.

## What the checker got wrong

- It took a publisher's oldest word, "I have no result", as proof that it had never had one. A
  publisher now forgets its results when a view is removed or the log goes back.
- It expected a line to be called silent although its next quote had arrived before the seal.
- A scenario was over once a result named no missing line. Windows now follow a line through its
  backlog, so such a result was 60 s old, and the record ended while the cluster was catching up.

## Load or fault?

At a load of about 70, two scenarios missed their limit, at 1,136 and 1,430 ms. In the same three
seconds another cluster under the same market sealed its windows 924 to 1,395 ms after the close, so we
put it down to the machine, and changed no limit. Both were met in the next full run. In that run, at
a load of 35 to 64, 200 screens that were still connecting read their first result up to 2.4 s after
its close, unmarked, although it had been written within 2 s. Seven clusters were starting at once, so
the light campaigns now start 15 s after the others.
That campaign then passed, at a load of about 30.

## Left open

After three of five gateways were down for 3 s, a tiny prompt line caught up first, and the busy
line, still draining its backlog, was left out of three versions. 2.1 million quotes counted late.
Every result said so, but the cluster's own outage had caused it.
