# After a long outage, `export` left out a gateway's own quotes and exited with 0

A gateway without limits returned after the others had dropped what it needed. A model tester found the first two, and a model the others while it reran that script.

| How it showed | Cause | Fix | Test in `OnlyCopy` |
|---|---|---|---|
| With its oldest segment cut short, it was `ready` 5 s before its shelf could be read. `export` left out 44,000 quotes, and blamed retention. | It had looked for that history before the files were shelved. [The first fix](shelf-beside-limits.md) saw through that only if the oldest file was sound. | No search that began during a reset counts as in vain. | `NorIfItsOldestSegmentIsCutShort` |
| With a middle segment deleted, `export` warned and exited with 0. | The loss looked like the gap that the others' limits had left. | An empty file goes on the shelf for it, which reads as damage. | `ASegmentThatItHadLostIsNotTakenForPartOfTheGap` |
| By reading, the first also held for an export before the gateway was `ready`. | It said that its quotes start after the gap. | It declines until its shelf can be read, and the client waits for one that keeps more. | `UntilThenItDoesNotSayWhereItsQuotesStart`, of the status only |
| Its last 4,200 acknowledged quotes were set aside, if the leader had changed since. | Only the term of the leader's oldest entry showed what was committed. | So do the ends of terms in the checkpoint that it has fetched. | `ItKeepsItsLastEntriesThoughTheirTermHasEnded` |

**Cost.** `status` counts the empty file as damaged until a limit or a person removes it.

**Not a bug, by reading.** A shelf of under 64 steps that does not start at the log's origin is left out, if the seals that would name its symbols lay in the gap.
Retention has dropped those seals, so nothing can print the quotes, and the warning names the right cause.

**Open.** A model tester found three more, too late for a fix to be tried. The causes are by reading.

| How it shows | Cause | Test |
|---|---|---|
| With its first segment deleted, `export` blames retention and exits with 0. | Only damaged segments get an empty file, and a lost start is none. | `ButItsFirstSegment...` is expected to fail. |
| With a middle one deleted, `export` from a peer that has copied the shelf ends at the hole, with 1. | Not traced. | None |
| With a bit flipped in the shelf, `export` from that peer warns and exits with 0. | The peer's copy has a gap there, which nothing tells from one that limits left. To record which it is would change a stored format. | None |
