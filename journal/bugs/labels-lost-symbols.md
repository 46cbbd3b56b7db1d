# A list lost symbols that had a label, or no weight

**Found by** a model tester, and the second by a model, by reading.

**It showed.** The lines `Energy: XOM, CVX` and `Banks: JPM, BAC` gave BAC and CVX alone, and `Oil:` became a symbol. Under `Symbol,Weight`, the row `Crude Oil,` was dropped.

**Cause.** The labelled cells were taken for a column of names. A row of several words was taken for a note if it had no other cell, or its last was empty.

**Fix.** The command line, Python and the screen refuse a label before each row's first symbol, and an unquoted symbol with a colon at its end or before a space.
An empty last cell counts as a cell. A name that is alone in its row, in the column of symbols, is refused unless it is a sentence, a total or has a colon.

**Not chosen.** Reading that name as a symbol, since the heading `Common Stocks,` has the same form.

**Cost.** A symbol such as `NYSE: XOM` needs quotes, and `Crude Oil` needs a full row in a table. The fix also caused [three further bugs](footer-and-prefix-in-a-list.md).

**Tests.** Ten cases in `tests/traces/lists/cases.json`, from "labels before pairs of symbols" on.
