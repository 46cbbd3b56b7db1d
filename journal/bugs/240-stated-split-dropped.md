# A stated split was ignored beside a bid and ask, on an empty close, and in a wide table

**Found by** a model tester of release 0.6.0. Each gave a false move with exit 0.

**Cause.** A ratio was kept as a property of a quote, and only in a long table with one price. A stream had a second check of its own.

**Fix.** A ratio is now a fact about a symbol and a time, read before the row's prices. A change of price is held against all that are stated since the symbol's last price.
Streams use the same code. Looking for the same mistake found more:

| Case | Now |
|---|---|
| A cell such as `02-Mar`, which a spreadsheet makes of `3/2`, was no split | An error that names it. `train` and `test` under `split` are known to be no ratios. |
| The split's row is a file's last, and the next price is in the next file | `feed` announces it with `--jumps rescale`, and otherwise refuses. |
| In a stream, the split's row follows the first new price | An error, since that price has been sent. |
| Rows with one side each | The side that is given is the price. |
| A fall of 30% on the day of a 5:4 split was too large to be that split | Any change that the split explains best is one, unless a jump would remain. |

**Cost.** Quotes beside a column of ratios are sorted and checked as bars are, and a stream of them is parsed a row at a time.

**Tests.** `tests/unit/files/splits_test.cpp`, and `test_a_split_that_no_price_follows_holds_for_the_next_file` in `tests/e2e/test_splits.py`.
