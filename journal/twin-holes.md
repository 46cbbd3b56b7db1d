# Holes in the numbers of twins

This was written for the unreleased work in commit aef9ed3, and its figures and seeds are from there. The design was brought over onto 0.4.0; [the bug's entry](bugs/A02-twin-acknowledged-not-stored.md) says what changed.

In 0.4.0 a run of [twins](twins.md) was one number, its greatest. Whatever lay below was a copy, and was acknowledged. A lost packet showed only if the same leader still
remembered that stretch, and then it stopped the twin that was whole. Four faults came from that:

| Steps | Got |
|---|---|
| The faster twin lacks number 50. The slower sends it after a change of leader, or 300,000 quotes behind. | Acknowledged, and not stored |
| Producers are cut off for 8 s, and a twin joins at the live position | 5.5 s of kept quotes refused for good |
| One twin is paused for 7 s while the other joins | 320 quotes refused, and no result names the line |
| The line is retired or loses its place, and a twin returns | 1,000 quotes become 2,000 |

The mistake was to take twins for two copies of one stream. Desks run both of an exchange's feeds because each loses other packets.

## What to remember

| Design | Why not |
|---|---|
| Only the holes that a twin has owned up to with `note_gap` | It was the first idea. But `feed --numbered` cannot tell a lost row from a message that was no quote, so the first fault would have stayed. |
| A list of every gap, with a bound on its length | Sequence numbers leave a gap at nearly every quote. A list of any sensible length is a fraction of a second of a busy line. |
| A count and a hash for each old stretch | It proves that a stretch of copies is whole, but cannot say which quote is new, and the quotes must be held until the stretch ends. |
| Reading the log back for a twin that is behind | Exact, but the receipt would wait for a disk, and retention has the last word anyway. |
| The set of stored numbers, as compressed ranges | Chosen. |

These were weighed, and only the last was built. Ranges are kept in blocks of 1,024, as two columns under zstd. A fill unpacks one block. With 10 million quotes in batches of 300, on a busy machine:

| Numbers | Bits a quote | Quotes in 4 MiB | ns a quote to add |
|---|---|---|---|
| No gaps | 0 | Any | 0.2 |
| One in 1,000 lost | 0.014 | 2,400 million | 0.3 |
| Every second one | 0.19 | 173 million | 12 |
| Nine in ten are quotes, at random | 0.66 | 51 million | 2.5 |
| One in three, at random | 3.9 | 9 million | 16 |
| `sequence * 1000 + index` | 5.7 | 6 million | 21 |

The bound is 4 MiB because a checkpoint is copied every 2 s. So at 300,000 quotes a second the worst numbering reaches back only 20 s, and a twin that is further behind has its copies refused. That is the
price of never guessing. Known holes are kept exactly beside the set, so those can be filled from any distance.

Runs live in a book of their own, by line and name, which is why neither `retire` nor eviction needed a change. Past runs have a budget apart from present ones, or a month of old names would
squeeze out today's. When a whole run is forgotten, one time is kept in its place, and later runs refuse what is no newer. Without that, the bound on runs would have been a way to store a number twice.

A line without twins pays one test for each record.

## When a receipt is due

A fill does not move the run's greatest number, so that number can no longer show that it is committed. Each run counts its records. A connection notes that count after each batch, and its receipt is due when the
committed count has reached it. Counts of two leaders cannot be mixed up, since a gateway hears that it has stopped leading before it applies another's entry.

Refusals were the run's, in 64 ranges that were joined as they aged. That cannot be right once a number that one twin had refused can be stored from the other. They are now each connection's, told once and exactly,
and both clients got shorter.

## Waiting

With fills, a twin that is ahead need not wait at all. It still does, because that spares the missing quotes from counting late. But the old wait was paid for every gap: half a second alone, and 4 s beside a twin that was
connected and minutes behind. A feed that loses a packet a second would never have caught up. So the long wait is only for a twin within 1.5 s that has passed the last hole, and after one wait in vain the next gaps cost none.

Fills first taught the line's timing like any disorder. One that came 400 ms late, at a start, then held every window by 450 ms for the next minute. Then only fills within 250 ms taught it, and now [none do](twin-doubts.md).

## Naming the line

A hole has the times of the quotes around it. A step names its line while the longest window, plus `max_gap`, reaches them. That is in `missing_lines`, so that every client shows it unchanged, but it must not count as a miss, or the
line would stop being waited for. The step lists those names apart. (At first it only counted them, at the list's end, which broke as soon as other code added names behind them.) A site passes up its newest holes with its lines, since its own steps stop when its lines end, and the main log's go on.

What precedes a run's lowest number is no lack: most twins join in the middle of a day. It becomes one when a twin sends an earlier part and leaves the rest.

## Ties

The log's order broke ties, so a fill beat a quote with the same symbol and stamp and a higher number. This was first left open as a corner. The outside check showed that it is none: with stamps in
tenths of a second and 20% loss, 24 of 25 digests differed from the file's, and nothing was named.

| Design | Why not |
|---|---|
| Count every fill that ties as late | It names a coarse, lossy line for ever, and the price is still wrong. |
| The leader marks outranked fills, from the prints that it remembers | A new leader has no prints, and would have to name the line instead. |
| A number in each tick of the open windows | It grows the 32 bytes that every ordinary quote touches. |
| A table of numbers beside the book, for records of twins alone | Chosen. |

Only the last was built. `TwinRanks` keeps, for each symbol and open window, the last time and the highest number that has it. The sealed price's number stays too: a late fill would otherwise replace
that price, and spoil a return up to `max_gap` steps later. The table follows from the records and is in checkpoints, so every replica and every replay decides alike, and there is no case in which the answer is unknown.
A site passes up prices that are already decided. Each record says which run it is from, since numbers of two runs cannot be compared; between runs or lines the log's order still decides.
Only a usable quote outranks. The loser is booked as an unusable quote, not dropped, so it opens its version and is counted as before.

A file has no numbers, so `export quotes` moves an outranked fill ahead of its tie. For that it holds back 64 to 128 MiB of rows from the first record of twins on, and warns of a fill that comes later still.
Reading the log twice would have no such bound, but every export would pay for it.

`tests/outside ties` had 24 of 24 digests unlike the file's before, and has none now. The export, replayed as a file, gave all 19 live digests of another run. The simulator's oracle breaks ties by the
records' numbers, and its lossy twins also run with stamps in quarters of a second.

| Symbols | ns to book an ordinary quote | A twin's | The book in a checkpoint, kB | With twins |
|---|---|---|---|---|
| 3,000 | 4.5 | 25 | 74 | 140 |
| 20,000 | 5.5 | 42 | 512 | 956 |

That is one run of 3 million quotes in batches of 300, on a busy machine. An ordinary line pays one test for each record.

## Runs of 0.4.0

Such a run has only its greatest number, and may well lack a quote below it. Acknowledging its copies would repeat the fault, so they are refused, and the run goes on from there. The test of 0.4.0's data had expected exit 0
from a twin that starts again at 1. It now expects exactly those refusals, and still nothing stored twice.

## Tests

The whole-cluster simulator has twins that lose 0.5% or 8% of their packets, noticed or not, lag by up to 3 minutes, and are retired amid all other faults. Its checker knows quotes by their content, and trusts none of the log's numbers.
Four sabotages show that it bites. One missed at first: spoiling the slow twin's stamps only stopped that twin, as one that differs, so nothing was acknowledged.

Two of its first 400 seeds found a fault that the earlier checks had no eye for, since their twins just started again. A twin's receipts begin at what its `OpenLine` says was acknowledged. If a way is opened twice in
one term, the second answer can be for less than a receipt that is already on its way, and the client took that for a log that had lost quotes, and stopped. It now compares with where it stood at the term's first opening.

Three older tests asserted the faults: that a late twin is refused, and that a twin with a quote more or less is stopped. They now require that every quote is stored once.

### Seed 5179

`Scenario::settle` judged the last three versions from its first second on, so after a fault at the very end it could pass on results from before that fault. The test's next demand, that no quote has waited 1 s, then
met a cluster that had been up for less than that. It now judges only versions that fall due after it is called, which is stricter, and the limits are the same.
The seed no longer takes that course, and did not in 0.4.0 either. At a357701 it fails as reported, and passes with this change alone. A test of its own now holds `settle` to that.

### Seeds 107472 and 114086

Two of 20,000 seeds (at f87f3e3) ended with twins that were refused for good: "another producer has replaced these twins". In one nothing was sealed any more, and in the other a second line went on without them.
They had one cause, and it was not in the twins' code. A `retire` had its run committed, and sent its end. A twin came back and started a run. The leader told the retirer, by its other way, that it was fenced, and
the retirer stopped. Then that leader fell, with neither the end nor the twin's run committed. The line stayed with a run that nobody would ever end.

Receipts came only from the committed ledger, but refusals came from the leader's, which runs ahead. A refusal is a promise too, since the producer stops for good. A plain producer could likewise be stopped by a run
that never was. Now a refusal waits until every run that started before it is committed, and lapses with the leadership, so the producer asks the next leader.

| Instead | Why not |
|---|---|
| Start a retirer's run as ended | It mends these seeds, and leaves the plain producer. |
| Wait until the committed line has the same run as the leader's | Twins come back under the same run, so the old state would pass for the new. |
| Wait for all that was appended | A producer that breaks a rule would not hear of it while nothing can be committed. |

A `retire` that is killed between its two steps still holds the line. The twins' message says to retire it, which works.

## What is left open

- Losses that no twin notices were left open here, and have [their own entry](twin-doubts.md).
- Fills are not among the quotes that later copies are compared with.
- A run of 0.4.0 that loses its place before any twin has opened it under 0.5.0 is forgotten, as it was then.
