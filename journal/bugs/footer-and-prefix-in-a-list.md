# A list took a footer for a symbol, and refused names that 0.6.0 read

**Found by** models: the second by a tester. All came with [the fix for labels](labels-lost-symbols.md).

| It showed | Cause | Fix, in the command line, Python and the screen |
|---|---|---|
| Under `Symbol,Weight,Note`, the footer `Portfolio Total,5,` became a symbol. | Only three kinds of total were known. | A portfolio's or fund's total and a weighted average are no symbol. Allowing any word before `Total` dropped `US Total` in silence, as a model tester showed. |
| With no headings, rows such as `Apple Inc. (XNAS:AAPL)`, `AAPL`, `190` were refused. | The pattern of a label matched a colon inside parentheses. | It does not. |
| `Crude Oil,` with no weight was refused. | It has the form of a section's heading. | It is a symbol if half of the table's others are such names, unless it is a sector's. |

**Left.** Among tickers, `Crude Oil,` and `Common Stocks,` look alike and need different answers, so both are refused. 0.6.0 took both for symbols.
A full row such as `Net Assets,5` looks like `Crude Oil,5`, and is a symbol, which the view reports as unknown.

**Tests.** Six cases in `tests/traces/lists/cases.json`, from "names with an exchange's prefix" on.
