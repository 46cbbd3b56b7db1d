# Rows of symbols beside a numeric code still lost columns

**Found by** a tester (a model), whose rows `AAPL,MSFT,7203` and `XOM,CVX,6758` had [since been refused](pasted-rows-still-lose-symbols.md).

**It showed.** With `7270`, a symbol of over five letters or a repeated one, a single column was the list. `6758,SONY` gave the names.

**Cause.** The rows were taken for a table, unless every cell had one narrow form.

**Fix.** No column is dropped that mostly holds different symbols, other than the usual exchanges, currencies and sides. Numeric codes count in the first column, or if one starts with 0.

**Cost.** A table without headings needs one if it also has ISINs, or starts with quantities of four to six digits.

**Left.** `AAPL,7203` above `XOM,6758` is the same text as two positions with their values, and is read so.

**Test.** Four cases in `tests/traces/lists/cases.json`, for the command line, Python and the screen.
