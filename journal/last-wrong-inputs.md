# The last wrong answers about input

Session 4. Three known issues and one old note were left in the feeds and readers. Each fix has a test that failed before it.

## Venues after a restart from Kafka

A restart reads back to the oldest row in force, but not for a symbol that has been silent for 4 hours. A run that never stopped
still used that symbol's old venues, so the two gave different quotes.

| Option | Outcome |
|---|---|
| No horizon | Exact, but one delisted symbol makes each restart read the whole topic. |
| Keep the venues in the cursor | It has 4 KB. |
| **A symbol's silence of 4 hours withdraws its venues, in every reader** | One line. It is also the better quote: yesterday's close at one venue was part of today's best bid until somebody traded through it. |

The lead-in goes an hour further than the rule, since the symbol's next row may be stamped earlier than another's last. The price is that a file
of several days' venue quotes gives other quotes than under 0.7.0, so its bookmark no longer matches, and `feed` asks.

## A stepped wall clock

| Option | Outcome |
|---|---|
| Keep the correction against the steady clock | Immune to steps, but a machine whose pause only the wall clock shows would backdate in silence. |
| **A step voids the correction, and `now()` waits up to a second for the leader** | As Python did. A step back is undone at once, since no pause looks like that. |

A step forward while no leader answers is still taken for a pause, which nothing on that machine can tell from it. The steady clock is read on both sides of the wall
clock, so that a thread which is held up does not see a step.

I had guessed that Python was sound. It kept the deadline of its last wait until a later call found the clock known, so a slow producer did not wait
at all after its second step, and stamped an hour ahead in the test.

## A second column of symbols

With no headings and no figures, a column that looks like the feed's one is now asked about. Reading both would have made `XOM,EXXON` two symbols.
Numbers beside symbols are still quantities, and a table with figures still goes by the feed's symbols, since a table has only one such column.

## Kinds of prices

The note was right: after an adjusted pipe or frame, traded prices were taken, and a 3:2 split between them was a false move, being under the 1.8 that stops a job.

| Option | Outcome |
|---|---|
| A field of the line in the log | Covers every producer, but changes the protocol, checkpoints and sites' records. |
| Require adjusted prices to overlap the log | It stops one new file a day, and misses traded prices after adjusted ones. |
| **The bookmark's note, in any cursor that comove writes** | A topic adds it to its offsets. A pipe or a frame writes it alone if the line has no cursor. |

A cursor that a program keeps is its own, so such a line is held to one kind only within a run. Adding the note to an existing bookmark would have told the
log that no quote had come since that bookmark, so a pipe does not.

## Files as people save them

About 700 variants of 12 samples, and 50 earlier cases. Quotes, lists, rules and the cluster file had no misreading. These were found:

| File | Was | Now |
|---|---|---|
| Factors with a row of totals | One more instrument | Refused |
| Factors with semicolons, tabs, CR, titles or empty rows | Refused, some with a wrong cause | Read, by the common CSV reader |
| Positions with Book above Value | The book value | Refused |
| Plain positions headed `symbol,book,value` | Books named for symbols | Refused |
| A split's row with no ratio | Dropped in silence | Counted in the report |
| Spark's pieces under `permno=` | Symbols named `part-00000-...` | Refused, or read with `--symbol-column permno` |

## Speed

9 million quotes, on 16 quiet cores, three alternating runs each.

| Command | Before | After |
|---|--:|--:|
| `export quotes` of 2 symbols | 0.31 to 0.37 s | 0.13 to 0.17 s |
| `export quotes` of 100 symbols | 0.61 to 0.71 s | 0.25 to 0.27 s |
| `read` of CSV | 0.76 to 0.83 s | |
| `read` of Parquet with decimals | 1.39 to 1.48 s | |

The export looked up each quote's symbol in an ordered set, and worked out its version first. It now asks once for each symbol's number. Parquet was left: it takes
5.1 s of processor time against 1.9, spread over decoding and the text between, and no function has over 11%. Only a reader that skips the text would gain much.

## Dead code

Counting each name's uses, and the symbols that no object file imports, found five unused functions in 150,000 lines, and `duplicates` two short copies. So the
readers cannot lose 1,500 lines without refusing files that they now read. `Crew::enlist_this_thread` is still there, since 164 objects include its header.
