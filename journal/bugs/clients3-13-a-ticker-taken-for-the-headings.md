# In a file with no headings, the ticker SYM was taken for them

**Found by** a model that tested the clients.

**How it showed.** Every row down to `SYM,700` was dropped and not listed: a gross of 1.75K for 352K.

**Cause.** Any row with a heading of symbols started the table, whatever else it held. The rows above it were titles, which the dialog did not list.

**Fix.** Beside a number, a word as short as a ticker is no heading, unless the row has a heading of amounts too. Titles are listed with the other rows that are left out.

**Test.** `web/test/positions.test.js`: "a ticker that is spelled like a heading starts no table" and "the rows above the headings are listed as left out".

**Cost.** It first read headings such as `Code,2027` as a position: see [fixesI-3](fixesI-3-two-questions-lost.md).
