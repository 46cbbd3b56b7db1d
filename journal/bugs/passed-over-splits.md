# `feed` passed over some rows that state a split

**Found by** a tester (a model).

**It showed.** Each run exited with 0, and the split stayed a move. The row was over 30 days late, lay in an overlapping file or in the windows' oldest return, or its symbol had no price that `feed` could read.

**Cause.** Four checks each looked for one way in which a row can be late, and a row that none of them saw was dropped. They guessed from dates whether the log held a move.

**Fix.** The reader keeps account of every stated split (`stated_splits.cpp`). One between two successive prices is settled by their change. Any other is announced if no price follows it yet.
Otherwise the log's own returns from that time on are read, and the run fails if they hold the split as a move, or cannot be read. The limit of 30 days and the windows' reach are gone. Its kin:

| Case | Before | Now |
|---|---|---|
| A file with a late split and no new quote | A warning and exit 0 | Exit 1 |
| A file that has grown corrects a sealed ratio | The log confirmed it, and kept the old one | The log refuses a ratio that is over 2% from its own, and one run fails |
| A stream's late row follows another split, or repeats its price | Passed over | Refused |
| The log has 2:1, the prices follow 3:1, and no row says so | A false move of a third | Refused, if over 1.2 times remain |
| A folder's list of splits, under a heading such as `ex_date` | Skipped, as a README is | Refused |
| A file of split rows alone | Refused for having no quotes | The refusal names the first split, and `comove split` |
| An unended last row that is cut inside its ratio | Sent without its split | Held back, if it ends in a point, has no price, or leaves a move of over 15% |

**Cost.** A split from before the input's prices takes two queries in each run, unless the log has it or is younger. A file that lists a missed split is refused until that row is left out, where this ended after 30 days.
Without the view token, a split at or before a symbol's first price is refused also in a file that is fed again. A true move of over 1.2 times on the day of an announced split needs `--jumps keep`, and so do adjusted prices beside such a list of splits, unless they are headed as adjusted closes.

**Tests.** `tests/e2e/test_late_splits.py`, and `AStreamRefusesALateOneWhateverCameSince`.

**Tried and dropped.** By reasoning: refusing every such row that the log lacks. A file of adjusted prices that starts on a split's day could then not be run again after a kill.

**What the fix broke.** A tester (a model) then found these, which are mended and have tests there: a whole last row of `0.0` was held back after a true move;
a restarted follower asked the log about every old row with a ratio; a second venue's first tick, or a fall on the next day, made a split late. It also still missed a split near a withdrawn one,
one written as old for new, and most headings of a list of splits.

The same tester found four more. Their tests are in the same file.

| It showed | Cause | Fix |
|---|---|---|
| A vendor's next file states a late split, and has the earlier closes adjusted. Exit 0, and the log kept the move, as in 0.6.0 | The split was settled by the input's old prices, which need not be the log's | The log's change is compared with the input's, and the run fails if they differ by the split. That costs two queries in each run for each old split that the log lacks |
| A reissued file with a late split and no new quote failed every run | Only a run that sent a quote stored its missed splits | They are added to the stored bookmark, and the next file's bookmark keeps them, up to 12 |
| A README that speaks of splits, or a table with `lastSplitDate` or `Split Adjusted`, got its folder refused | Any line with those words was taken for headings | A cell with digits must stand below the date's heading, which is no sentence, and those two headings do not count |
| `adj_close` beside a list of splits was refused | The list was judged by itself | It is refused only beside a file of other prices |

The first is dear. A file of 1,000 symbols' adjusted closes, headed `close`, with one stated split each, was fed again with one more day: 30 s, where it took 0.3 s (one run each, on a busy machine).
`--jumps keep` skips the check. Asking for only five steps at first gave 27 s, and was dropped.

**Left.** In a symbol's only row, `1` that is cut from `1.5` looks whole. The run that has the whole row then fails, and names the split. The text is that of a whole row without a line end, on a day that truly fell by a third: `tests/bugs/test_unstated_ratios.py`.
A reissue whose past the log cannot give is not compared with it. One that is headed `adj_close` [now is](adjusted-reissue-hides-a-split.md).
