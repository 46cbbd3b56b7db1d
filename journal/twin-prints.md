# Comparing every copy that is acknowledged

## The problem

Only the leader that took a quote remembered its hash. Any other had an outline of the run in 64 stretches, with a
checksum each, which told nothing until a twin had sent a whole stretch. So after a restart a copy with another price got
a receipt. The log was right, and the receipt was false.

## Options

Sizes are arithmetic at the desk's 300,000 quotes a second, not measurements.

| Where the hashes come from | Cost | Verdict |
|---|---|---|
| Each record carries them | 4 bytes on about 6.5 a quote, for as long as quotes are kept | Too dear for what is needed for seconds |
| The leader reads the stored quote from its segment | None at rest. But a verdict would wait for the disk, and old records name symbols by places that have since changed hands. | No |
| A gateway refills them from its log's end at a start | The same trouble with symbols, and a second way to read the log | No |
| Every gateway hashes what it applies, and checkpoints hold all 4 million | 16 MB every 2 s, four times what the log itself writes | No |
| **The same, with 1 million in checkpoints and 3 million more in memory** | 4 MB a checkpoint, and 64 MB for each ledger, of which a leader has two | Chosen |

A million is what a client may leave unacknowledged, and 3 s of the desk. Four million are 14 s. The saved part is a function of
the log alone, so replicas' checkpoints stay equal. The part in memory decides only between a receipt and a refusal.

A follower's table of symbols belongs to the bookkeeper's lane, so the book of twins keeps its own hash for each place.
Blocks of prints are shared with the copy that is being checkpointed.

## What was lost

The stretches stopped a twin with an earlier day's source at once, however old its numbers. Beyond the prints, its copies
are now refused, and a number that the run lacks is stored as any fill is. A twin that plays a long day again gets refusals too.

## A twin that resumes

With irregular numbers, a twin that goes on after `stored_number()` sends just what one sends that has lost some quotes, so its line was named
([earlier attempt](bugs/fixesC-2-resumed-twin-named.md)). Only the producer knows which it is, and `resume()` lets it say so. That needs nothing
in the protocol: its first batch begins at the stored number plus one. Until then it still vouches for no time, since it may be seeking.
A pipe cannot know, and stays named. The shortcut for a fixed stride stays, since programs rely on it.

## A restore that an idle twin missed

A client kept the log's place only from receipts that acknowledged something. But the first receipt gives the cursor and the
stored number, on which the caller relies as much. Now every producer keeps that place too, and the log alone judges it. Stopping at any
new identity would be simpler still, but would stop producers that have lost nothing.

## After a loss

A restore with damage voided the cursors, and left the twins' numbers. So a twin was told to go on after rows that were lost, and its copies of them were acknowledged.
Forgetting the runs would have stored the surviving rows twice, and nothing says which numbers a damaged entry held. So each run keeps only its greatest number, as one of format 3 does.
Earlier numbers are refused as "may or may not be stored", and `stored_number` is 0 until a new one is stored, as a void cursor is empty.
