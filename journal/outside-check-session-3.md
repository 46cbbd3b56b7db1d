# The new mechanisms, tried from outside

Session 3. The tester is a model that wrote none of the code. It followed the manual on real processes, in network
namespaces, on one machine that was heavily overloaded by other work. So nothing here says how quick anything is.

**No fault lost data or changed an answer. Nearly every wrong answer came from code that reads a user's file, or from the formula for a gain.**

## What held

| Part | Trial | Checked against |
|---|---|---|
| Results as edits, and the shared index | 5,000 fed steps, 6 lists, 4 publishers, 11 kills, pauses and wiped disks, and then a restart of all | Single results, ranges, spells and events on each publisher, and the digests of a replay |
| Entries that are passed on | 5 gateways behind `tc` at 90 and 150 Mbit/s, 3 runs, 17 faults. The counter rose in each run. | All 3 million quotes, exported with each of three pairs of gateways down |
| Homes | 5 publishers, of which 1 to 4 were killed or paused 9 times; `watch`, Python, and the Python client of 0.7.0 | No hole, no disorder, one answer, and each late result marked |
| Trades | Two `books follow`, 6,883 batches, 16 faults, a restart and a restore | 494 reads by revision and 864 by version |
| Trades, lists and marks in a backup | `--read-only` and `--take-over` | The answers from before |
| Gains | The 2022 bars with trades, a replaced book, a split, halts of days, a restart and a late share | numpy, to 30 in money |
| `pnl` in replay | 7 books, in trading time, market-neutral, in a list and with a horizon | numpy: the versions and values of 33 alerts with `above` |
| `pnl` live, in shards and on every book | 40 traded books, 17 faults | numpy on the exported quotes: 82 breaches were due, and each was recorded once and posted, or lay in a span that was announced |
| Privacy | Gains, reports, inboxes, marks and trades of four users, through a share, its end, a drop and a revocation | What each may know |
| Residual views | 7 days of 2023, with killed leaders, a restart, wiped publishers and a restore | 2,536 digests of the market and of a list, against the file and the log |
| Renewals | An empty, cut or missing file | The earlier files stay in use |

`tests/e2e/test_through_faults.py` keeps the first and the fourth in a short form.

Screens lose time if both of their homes are paused at once: up to 6 s in Python, and 9 s in `watch` with four of five publishers paused.

## What did not

Each that is marked fixed was tried again after the fix.

| Fault | State |
|---|---|
| A long position that fell from 100 to 40 "lost" 86%, and a short one whose price doubled lost 67% | Fixed. The price is that a misprint of over 10% no longer cancels: 100, 1,000 and 100 leave a gain of 810%. |
| `replay --books` was silent about symbols that have no price, which read as "no alerts" | Fixed |
| `books follow` took quantities as values, under a heading that said so | Fixed |
| It lost a trade that was written to a rotated file, and missed a file that was rewritten at the same length | Fixed |
| `XOM.parquet` gave the symbol `XOM.parquet`, and a partition of nulls became an instrument | Fixed |
| A Delta table's removed files and Spark's `_temporary` were read; a binary column refused the file | Fixed |
| `factors load` took row numbers, ids and specific risk as factors, and a model that matched no symbol silenced a rule | Fixed |
| Nodes took a renewed certificate that their authority did not vouch for | Fixed |
| A book that is dropped and made again at once inherits its breach of a rule on every book | Fixed by its author, and not tried again |
| A partition whose key is no usual heading cannot be named in `--symbol-column` | Open. It is refused. |
| A backfill through a deep queue leaves the log with no lasting leader | Open, and not new |

The last one: with all nodes behind one queue of 40 Mbit/s and 300 ms, five gateways held 198 elections in 70 s, and a feed of a
million quotes did not end. The program from the start of the session held 138. One queue for all is harsher than a real network.

## The firm's stories

| Story and seed | Program | Outcome |
|---|---|---|
| `medley` 3 | With shards and carriers | No breach, through 14 losses, cuts, pauses and failing disks |
| `blackout` 1 | Before them | No breach |
| `restore` 2 | With them | An `ended` that a restore had dropped came again under a new id, 12 times. The checker excuses that only for `interrupted` and `resumed`. It also missed a rule whose only write the restore had dropped, which is its own fault. |
| `thinning` 1 | Before them | No data was lost. 108 results came after 2.25 s with no mark, and 19 changes of a view got 429 since the judges were late. |
| `archive` 3 | Before them | No data was lost. Three results came at 2.26 s with no mark. |
| `medley` 1 | Before them | No breach but the one below |

The unmarked results that the report shows came in bunches, from several publishers at one instant, with stated ages under 2 s. That suggests that the recorder
stood still, at a load of over 100 on 32 cores. It is not shown, so **`thinning` and `archive` should be run again on a quiet machine.**
`medley` 1 and `archive` 3 also reported missed alerts of `loss` rules. They ran while that kind was being renamed, with alerts under one name and rules under
the other, and no later story had such a miss.

## Not tried

The image and the chart were only read. Also not tried: a browser, the C++ clients of 0.7.0, an upgrade from 0.7.0's data, homes and shards that are
cut off rather than killed or paused (beyond the stories), `pnl` with `deviations` against a second calculation, a `crowd` rule on a live feed,
a market's usual close, and anything at scale.
