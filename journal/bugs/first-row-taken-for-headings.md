# A long table's first row was taken for a second row of headings

**Found by** a model, who compared this release with 0.6.0 on resaved variants of the project's samples.

**It showed.** `ticker,date,close,split_ratio,adj_close` was refused if its first symbol had no Latin letter or digit, as `平安`. Release 0.6.0 read it rightly.

**Cause.** yfinance's two rows of headings start with `Ticker`, `Price` or nothing, and one is mostly fields. Such a symbol's key is empty, and the row became mostly fields once the headings of splits counted as fields.

**Fix.** Fields that include a time, with a digit below it, are a long table's.

**Test.** `Forms.ASymbolWithNoLatinLetterDoesNotMakeItsRowOneOfHeadings`.

## The comparison at that time

[The last one](../variants-0.7.0.md) came after fixes of both rows of the second table.

The samples were 95 quote files, from the tests and with further columns of splits, and 37 lists from `tests/traces/lists`. They gave 7,052 files. Some were read under several flags, so each release made 9,805 runs.

| Runs | Same as 0.6.0 | Both refuse | Newly read | Other result | Newly refused | Crashes |
|---|--:|--:|--:|--:|--:|--:|
| Quotes | 5,914 | 2,078 | 3 | 0 | 79 | 0 |
| Lists | 938 | 47 | 2 | 581 | 163 | 0 |

This bug made 25 further refusals. Of the 79, 52 have [a second header that differs](joined-files-mislabel-prices.md). The other 27 have a cell such as `#DIV/0!` or `about 1.0` under `split`, and an unreadable ratio is an error by design.

Many of the sample lists were written to show a misreading of 0.6.0, hence their differences. Those were not all read. They were searched for runs in which only 0.6.0 gives the sample's symbols, and there are six:

| Files | Now | Verdict |
|---|---|---|
| Five tables without headings that have one odd cell, as `XOM,ENERGY,about 100` | Refused, with the advice to head the column | [A known cost](rows-of-symbols-lose-columns.md) |
| `Crude Oil,` under `Symbol,Weight` | Left out | Open. It has the form of a section's heading, such as `Fixed Income,`: [the entry](sector-taken-for-a-symbol.md). |
