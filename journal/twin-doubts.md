# Losses that a twin does not notice

This was written for the unreleased work in commit aef9ed3, and its figures and seeds are from there. The design was brought over onto 0.4.0; [the bug's entry](bugs/A02-twin-acknowledged-not-stored.md) says what changed.

[Holes](twin-holes.md) covered what a twin owns up to. But `feed --numbered` never can: a lost row and a message that was no quote both look like a gap in the numbers.
The outside check saw the result with the second twin 1.2 s behind, and 20 ms behind. A window closed without the quotes, named nothing, and the fill came after.

## What the gateway can know

No rule can be exact. Take numbers with irregular gaps, a second twin that is paused, and the first loss of the day. To the gateway that is the same as the run without
the loss, where it must neither wait nor name the line. So the question was how small that remainder can be made.

| Rule | Why not |
|---|---|
| A flag that says "my numbers have no gaps" | The default stays wrong, and it does nothing for `sequence * 1000 + index`. |
| Wait for the slowest twin at every gap | Sparse numbers have a gap at every quote, so each window pays that twin's lag, and a paused twin stops the line. |
| Name the line until a second twin has passed each gap | With sparse numbers and a twin 1.2 s behind, it is named for ever. |
| Do either only once the run has had a fill | The first loss is always missed, even where the numbers have no other gap. After it, the same costs come back. |
| Trust gaps up to the widest that two twins have both left | One limit cannot say that 999 is usual and 1 is not. |
| Learn by classes of width, in powers of two | Chosen. |

Only the last was built. In any regular numbering a lost message makes a gap at least twice as wide as the usual one, so it falls into a class of its own. The run keeps two sets of
64 bits: the widths that two twins have both left, and those that have been filled. When they overlap, width says nothing, and every gap is in doubt.

A doubt is like a hole: it has numbers and times, is in the log and in checkpoints, and is passed up by a site. That matters, since the twin that could settle it may be cut off across a change of leader.
It differs in that only another twin can close it, and in that whether it counts is decided at each seal. The first plan decided that when the gap was seen. But when two twins start a moment apart, the
first one's early gaps are never checked, and a sparse line would have been named for a whole window after every start. Now those lapse as soon as their width is trusted.

Doubts are kept apart from holes for a second reason. A batch's gaps are joined into four doubts at most, and the oldest of 256 are joined too, so a doubt can span stored numbers. A number in a hole is stored without asking the set.

## Who is a second twin

A twin that starts again has a new random number, and may read the same faulty file. Its agreement with its former self would teach the run that its losses are the source's own.
So agreement counts only if the other has been heard since this one joined. At first that was tested at the moment of agreeing, and a twin that caught up in one batch, within a millisecond of joining, taught nothing.
It is now held until the other is next heard.

A twin that has never had company is a plain line, and its word stands. Otherwise a lone twin with sparse numbers would be named for ever. Company lasts a minute beyond the other's last quote.

## Waiting

Waiting only spares a name, so it is for a twin within 250 ms, and only while a doubt is open. A twin within 30 ms is waited for at trusted gaps too, which closes the remainder for the usual
pair of feeds. Both waits end after 25 ms of silence, where a producer speaks every 10.

Fills used to teach the line's disorder, so that later windows would wait for the like. With both rules, a window after one fill from 20 ms behind was sealed at 42 to 56 ms in the simulator, and went on paying that after the
lossy twin had stopped. Fills now teach nothing, and the same runs stay under 40 ms.

A loss at the very end of a window leaves no gap until the next quote, and a heartbeat can close the window first. So on a run that has had a fill, a version that no quote has passed is in doubt too while a twin is short of it.
That lives only in the leader, as it lasts until the next quote.

## Two smaller cases

- **One twin calls `note_gap()`, and the other passes the same numbers in silence.** If the silent one was first, nothing was recorded; if second, it closed the hole. Either way the gap is now a doubt that counts with or without company.
  It is not made a hole whatever its width: most packets of a real feed hold no quote, and each that was lost would name the line for a window.
- **A twin that starts again alone** vouched until its first quote, since nothing showed that it had missed anything. But the run's having numbers shows it. Such a twin now speaks only for a run without quotes.
  In a quiet market, screens are then stale until the next quote. A twin with no quote could also vouch past another whose first batch was being held, which the same rule closes.

## Tests

The whole-cluster simulator now numbers a third of its lossy sources without gaps and a third in steps of 1,000. There, once both twins have run together, its checker demands a name for every lacking quote that only one run has passed over.
Before, any unnoticed loss was excused. A sabotage that hides doubts shows that it bites.

Of its first 400 new runs one failed, by a fault of the checker: it had stopped recording what twins sent a second before it read the log. Another stopped it, since the source had drawn one quote twice.

## What is left

Each of these gives late quotes, which results name from the fill on. After that fill the run trusts no width.

- A run's first fill, if the loss left a gap of a trusted width or lay behind a heartbeat, and the other twin was over 30 ms behind or stalled.
- A loss while a twin is alone, which another fills later.
- A loss that two twins share, or one twin and its own restart, and a third fills.
