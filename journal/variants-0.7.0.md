# The readers of 0.7.0 against those of 0.6.0

A model ran this after the last change to a reader of files or lists. `variants` saved each sample again as people and spreadsheets do, and both releases read every file.
The samples were 91 quote files, from the tests and with further rows of units and columns of splits, and 70 lists from `tests/traces/lists`. With their variants they are 7,822 files.

| Files | Same result | Both refuse | Newly read | Other result | Newly refused | Crashes |
|---|--:|--:|--:|--:|--:|--:|
| Quotes | 3,769 | 983 | 0 | 0 | 42 | 0 |
| Lists | 1,779 | 86 | 2 | 823 | 338 | 0 |

0.6.0 misread all 42. They are of the table [whose names 0.6.0 took for its symbols](bugs/names-under-a-header-become-symbols.md).

Many of the sample lists were written to show a misreading of 0.6.0, and many variants change a list on purpose. So those differences were not all read.
They were searched for files in which only 0.6.0 gives the sample's symbols:

| Files | Now | Verdict |
|---|---|---|
| 29 in which `Energy` above tickers, or `Oil:`, has lost its quotes | Refused | Each is [far more often a heading](bugs/sector-taken-for-a-symbol.md), which 0.6.0 took for a symbol. |
| Two in which `Crude Oil` has no other cell, among tickers | Refused | [It has the form of a section's heading](bugs/footer-and-prefix-in-a-list.md). |
| One without headings, with a sector in full-width letters | Refused, with the advice to head the column | Not an ordinary file |
| One without headings, with `&nbsp;` in a name | The names are symbols too | Not an ordinary file |

A first run also refused `about 100` as a table's first value, and the sectors `tech` and `TECH.` beside `TECH`. Those are read again, and are cases of the tests.

Python and the screen read 3,027 of the 3,028 lists as the command line does. The other is JSON that was saved as CSV with a line end in a cell, and each reads it as nonsense.

A model tester wrote further files that 0.6.0 read and that are now refused with a remedy. Each has the form of one that it misread: [one-word names above symbols that do not look like tickers](bugs/names-under-a-header-become-symbols.md),
[rows with no time between the data](bugs/joins-with-figures-for-symbols.md), [times of day out of order](bugs/clock-wraps-with-the-newest-first.md), and [adjusted pieces with a large move between them](bugs/adjusted-sequel-made-a-move.md).

[An earlier comparison](bugs/first-row-taken-for-headings.md) had other samples. Its refusals of a second header that differs, and of an unreadable ratio, stand by design.
