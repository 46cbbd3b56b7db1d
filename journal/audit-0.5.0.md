**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# The outside check of 0.5.0

Two releases passed this check and lost acknowledged quotes, because it ran the faults that the authors had thought of. So this time
the changes to acknowledging, founding, sealing and committing were read first, and the runs followed from the reading.

It found no lost acknowledged quote. It found three ways to a window that differs from the file in silence, of which one is fixed, and confirmed two ways
to store a quote twice.

## What is promised

The eight of [the guarantees](../docs/guarantees.md), also for groups that come first, sites and twins. Beside them:

- A twin's quote is acknowledged only if it is stored. Any twin can fill a lacking number. A known hole is named. A run's numbers outlast retirement and leaders.
- One empty disk founds no log, and two logs are never joined.
- No screen gets a result before it and its seal are on a majority of the disks, whoever counts that majority.
- The log survives a minority of wiped, old or damaged disks, and power loss everywhere.

## The recorder

`tests/outside` shares no code with the product or the other tests, and needs only Python's standard library, so it runs on any machine.

    python3 tests/outside campaigns build/comove     # three clusters at once, for about four minutes

Its producers speak the protocol themselves, so each receipt is recorded, even a deposed leader's. Each log gets a plain line that starts anew from its cursor every 9 s;
two twins that declare their losses, of which one stalls for 7 s; and three that lose a fifth in silence, with sparse numbers, of which two are `comove feed`.
One more line has prices at the ends of 64 bits, and times that must be refused. Cursors are padded to 4 KiB, so that segments are sealed.

The checker compares receipts with the export, and screens with each other, with history, with a replay of the log and with a replay of the *source* as a file.
From the export's `version` column it works out which lines each result must name. Graphs and replays come from the product, so it does not check the arithmetic.
It bites: putting old disks under all three gateways gave 1,308 lost quotes, and breaches of four other kinds.

## States, and what they showed

| State | Result |
|---|---|
| A kill within milliseconds of a close: the leader, all gateways, judges and publishers | Held |
| The followers die, the leader seals and sends the step ahead, and its disk is wiped | Held; judges took 5 steps back |
| A bare majority goes on, all die, and a minority that had led comes back old, first with those that were behind | Held |
| One of three, or two of five, wiped with the leader among them | Held |
| A page of zeroes inside an open segment, which now looks like its end | Held |
| The leader, or a whole log, paused; a site cut off that way | Held |
| Extreme, negative and sub-cent prices through the columns of bits | Stored exactly |
| Stored numbers past 4 MiB, then a wipe and a restart, then a twin sends all 1.1 million | None lost or twice. 269,859 refused, of which 27,860 were lacking. |
| Stamps that tie, with a twin that loses packets | **Breach 1**, fixed |
| Heartbeats from a lone twin after `note_gap()` | **Breach 2**, fixed |
| A line moves to a site that is cut off | **Breach 3** |
| 330 lines take the place of one with a cursor | **Breach 4** |
| A loss that its twin does not notice, filled after the seal | **Breach 5** |

| Gateways, 180 s each | Receipts for quotes | Faults | Elections | Digests equal to the file's | Names that were due, and given |
|---|--:|--:|--:|--:|--:|
| Three and a site of three, twice | 1,985,685 | 106 | 96 | 197 | 220 |
| Five | 509,717 | 52 | 42 | 117 | 56 |
| One | 509,698 | 55 | 15 | 157 | 23 |

## The breaches

1. **A fill wins a tie.** The book lets the later in the log win between quotes of one symbol and stamp, and a fill is later in the log than higher numbers.
   With stamps in tenths of a second and a fifth of one twin's packets lost, 24 of 25 digests differed from the file's, and no result named the line. Without loss none did.
   With millisecond stamps, bursts of three and a tenth lost, 11 of 17 did. [twin-holes](twin-holes.md) had listed it as left open.
   The higher number [now wins](twin-holes.md#ties), and `tests/outside ties` repeats the case.
2. **A twin vouched across its own gap.** One that does not know its place speaks for the line if no other can, which is meant for a start. It also held after `note_gap()`,
   so three versions lacked quotes and named nothing. A twin that has had a place now waits for its next quote. One that restarts alone still vouches.
3. **A moved line is stored twice,** with a warning. A line that the site has never stored could wait for the main log, at the cost of its acknowledgements meanwhile.
4. **A dropped cursor's file is stored twice,** with none. The log could keep the newest time of what it has dropped, as it does for twins.
5. **The first version to lack such quotes names nothing.** The line cannot know, unless the producer says that its numbers have no gaps, and `feed --numbered` has no way to.

Reading the changed tests found one more fault. A case of `forms_test` had been replaced, and what it guarded is now misread: two symbols under an unknown heading
are taken for one if they have few rows or like prices. 0.4.0 asked for `--symbol-column`.

[3 and 4](cursors.md#a-missing-cursor-is-not-an-empty-one) and [the misread file](mixed-series.md#the-search-for-changing-words-came-back) were then fixed, and so were [5 and the rest of 2](twin-doubts.md). A test of groups
before graphs had been given a delay of 10 ms for correlators; it passes 60 seeds without.

## Suspicions that reading cleared

- *A follower commits on old entries.* It counts only once an entry of the present term is committed, so its log is the leader's.
- *A wiped gateway's word still counts.* To rejoin without a leader it must link to the counter, which then forgets the word.
- *A judge builds on a lost step.* It takes one step ahead at most, and only on top of a committed one.
- *Zeroes land on entries.* They start at the later of the batch's end and the last zeroes, and each trim resets that.
- *A twin's second way acknowledges what only the first refused.* A way skips only batches that have had their verdict.
- *A link calls back into a twin's batch before its receipt is owed.* Resuming a link delivers on a later turn.

## Wrong guesses

The checker first asked that a group be maximal in the whole graph, where the rule is among the names that earlier groups left. A cursor of 0 after 22,637 receipts
was the recorder's own fault: a link of the last run had outlived its cancellation. A producer at a site got no answer, since the manual did not give a site's `cluster_id`.

## Not reached

- Real power loss: a kill keeps the page cache. `tests/outside plan` and `record` are for that, on other machines.
- Partitions, one-way links, clock faults, full disks and failed syncs. Pauses stood in for the first.
- Retention, changes of gateways, growth from one, refounding, and folders of earlier releases.
- More than 1,024 holes or runs, which were only read, and rates over a few thousand quotes a second.
- A single gateway's backup from before its growth. By its author's account it acknowledges quotes that are never joined.
- A main log restored to before what a site retains. Only the site's own log warns of that.
- The Python client, which was only read, and the promise never to be stale in disguise.

## The repeat, after the last fixes

Somebody who wrote none of the code ran the recorder again on the release's binary, once, and read the fixes that had landed since. Every promise held in those runs.
The reading led to two more ways to store a quote twice, and both were then seen on a cluster. Neither loses a quote.

| Run | Seed | Receipts for quotes | Faults | Elections | Digests equal to the file's | Names that were due, and given |
|---|--:|--:|--:|--:|--:|--:|
| Three and a site of three | 1799221457 | 995,060 | 54 | 45 | 86 | 158 |
| Five | 1799221458 | 509,406 | 54 | 45 | 142 | 38 |
| One | 1799221459 | 510,265 | 62 | 16 | 122 | 36 |
| `ties`, 25 s | 1799221468 | 34,772 | 0 | 2 | 24 of 24 | 0 |

| Finding | State | What was seen, and what is left |
|---|---|---|
| 1. A fill wins a tie | Fixed | `ties` holds. |
| 2. A twin vouches across its gap | Partly fixed | One that restarts alone still vouches until its first quote. Not run again. |
| 3. A line moves to a cut-off site | Partly fixed | It waited, and 10 rows were stored once. One that leaves and returns within a cut, or returns after the site's leader restarted in it, is stored twice with a warning. |
| 4. A dropped cursor | Partly fixed | `feed` refused the file, and 5 rows were stored once. The Python client does not pass the warning on. |
| 5. A loss that its twin does not notice | Open | The manual now states it as an assumption. |
| The misread file | Partly fixed | A lone file asks for `--symbol-column`. Files in a folder are judged by their prices alone. |
| 6. A line leaves a cut-off site | **Open** | See below. |
| 7. An old cursor outlives a newer one | **Open** | See below. |

**6.** Rows 1 to 5 go to a site, and the line ends. The main log is stopped, and the site takes rows 6 to 10, since the line is its own. The site is stopped, the main log returns,
and the file is fed there. It resumes after row 5, with exit 0 and no warning, and rows 6 to 10 are stored twice. The main log last heard that the line had ended, and `admit_to_main`
does not ask whether it still hears that site. It could make such a line wait until the site is heard or retired.

**7.** Rows 1 to 5 go to a site, and 6 to 10 to the main log. After 330 other lines there, the file resumes after row 5, and rows 6 to 10 are stored twice in silence.
The main log has dropped its own cursor but keeps the site's older mark, and `forgotten_until_ns` is sent only to a line with no cursor at all. It could drop the older marks with it.

Reading found no loss, repeat or stall in the ranks of ties, the refusals that wait for a commit, the founding, or the readers that are held back.
A large result whose leader dies waits up to 200 ms to be offered to all gateways.

| Replaced test or checker | As strict as before? |
|---|---|
| `SiteAbsence`, `MovingLine`, and the two of `test_sites.py` | Yes. They assert the new rule exactly. None moves a line *from* a cut-off site. |
| Identical quotes in `LogAudit::check_runs` | Yes, while producers draw their quotes afresh. It counts across runs, so it would excuse one that sent a quote again in a new run. |
| `Oracle::late_quotes` | Looser until a window first fills, and stricter after. It bounds only how much is named, so it cannot hide a missing name. |
| `check_graphs` | Stricter about any later graph. Looser after 64 results, where it also excuses a screen that never left. |
| `expect_recovery` of `SiteFaults` | Looser by up to 0.3 s, only for lags over 0.7 s, where the old bound could not always be met. |
| `written_size` | Yes. It reads more than the 1 MiB of zeroes that a gateway can write, and fails if that is all it finds. |
