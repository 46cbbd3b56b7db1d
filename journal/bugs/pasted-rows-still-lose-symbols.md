# Pasted rows of symbols still lost a column

**Found by** a tester (a model) of the fix of [253](253-editor-drops-a-column.md).

**How it showed.** `BMG, cc`, `AD, brk-b` and `CL, ko` made a view of three symbols. `XOM, CVX, 7203` and `AAPL, MSFT, 6758` gave two.

**Cause.** A dash made a column one of words, and numeric symbols were taken for values.

**Fix.** Both are refused as having two readings.

**Cost.** A table without headings is refused too, if all its cells look like different symbols.

**Test.** Three cases in `tests/traces/lists/cases.json`.
