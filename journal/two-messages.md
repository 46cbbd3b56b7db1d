# A result in two parts

## The problem

The judge now chooses a version's groups before the whole graph is known. `edges` and `digest` come later, and sometimes never.
Screens must have the groups at once. Programs written for 0.3.0 must still get whole results, in order, with true reasons for
what they do not get. And whatever a screen was shown must be found again in history.

## What the log stores

| Option | Why not, or why |
|---|---|
| The early result is the stored one, and a small report is a second stream of records | This was the first plan, and the smallest on disk. But every reader must then join two streams. A page of results needs a second read, retention can keep one half without the other, and "the newest whole result" needs a search backwards through a log that reads only forwards. Not built. |
| Log only the whole result, and send the groups to publishers directly | Two judges could then show different groups for one version. Not built. |
| **Log the early result unmarked, and log the result again in its final form** | Chosen. Queries, history files, retention and old followers see exactly what they saw before: one marked record for each version. |

The price is that the groups are written twice, about 25 KB a second at 40,000 instruments, beside megabytes of quotes. History does not grow, since
unmarked records go with the quotes. The ledger holds the results that wait, so they are in every checkpoint, and their number needs a
bound. It is 32.

A version that never gets its graph is logged as final too, with `graph_missing`. It also names the newest whole version
before it, so that a query for the newest whole result takes one more read, however long the outage was.

**What we got wrong.** "Any gateway answers for what it has applied" had always been safe, because nothing applied ever changed. An early
result does change. A fault campaign killed all gateways, and one that had just restarted answered a look-up with `graph_pending`
for a version that screens had had whole five seconds before. Now only a leader that a majority has confirmed answers with a pending result.

## What the stream sends

A stream that takes groups first always gets two messages for a version, even when the publisher already has the whole result. Sending one
where it could would save a packet. But a screen has two links, so one could bring the early form and the other the whole one, and
each of the three mergers would have to make a graph out of a duplicate. With one form, a merger only remembers which versions it awaits.
A new connection names the oldest of those in `graphs_after`. Repeating the last 64 graphs on every connection would have needed no parameter, at
640,000 messages for a crowd of 10,000.

Both forms share one encoding of the groups, which is nearly all of a result. Only the few hundred bytes before them differ.

## When there is no graph

Giving a whole stream the result without `edges` would break any program that reads that field. So the stream goes stale, as it did in 0.3.0
when the correlators were lost, and later skips those versions. Both say `no graph`. A publisher keeps the runs of such
versions apart from its 64 results, or an outage of two minutes would be excused as `not kept`.

In history two promises pull against each other: results are whole, and groups that were shown can be looked up. We split them by the question.
A range, or a search for the nearest result, passes over such a version and lists it as a gap. A request for that very version gives its
groups, since whoever asks for it has seen it. `groups_first=true` gives all.

## A removed view

A result's gaps are explained by the next result, and a removed view has no next one. So versions that were sealed while the judges were
paused, just before the removal, were called `view not in force`, and its stream never covered them. The gateways' `Head` now has, for each removed view,
the gaps that a next result would have had. Streams and history explain them with the same function as any others.

The simulator then found the rest of the fault. A view was removed and added again within one second, a screen was told that the last version was
skipped, and the judge's result for it was committed afterwards. So a removal now closes the view's versions for good, and the judge drops its
drafts of them, which would otherwise have blocked the eight after.

A screen that resumes from before a removed view's last result is told `not kept`. In 0.3.0 it waited for the view to return, perhaps for ever.
