# Two rows under a wide table's header made the names its symbols

**Found by** a model tester. 0.6.0 does it too.

**It showed.** A file starts with the rows `Date,AAA,BBB`, `,Apple Inc,Boeing Co` and `,USD,EUR`. It was read with the symbols `Apple Inc` and `Boeing Co`, and exit 0.

**Cause.** A header needs a digit in its second row below at the latest. So the true one was passed over as a title, and the next row has the form of pandas's header.

**Fix.** If the headings are all different, start as tickers do and are no fields, every row below that has no time and no digit is passed over.

**Not chosen.** Doing so under any headings. `Date,PX_LAST,PX_LAST` or a row of names may stand above the symbols, and 0.6.0 read those rightly.

**Cost.** Names in capitals above the symbols and their units are now the symbols, as they were with one row below.

**Test.** `LaterHeader.SeveralRowsUnderTheSymbolsDoNotTakeTheirPlace`. Its first case was an expected failure.
