# Two rows under a wide table's header made the names its symbols

**Found by** a model tester. 0.6.0 does it too.

**It showed.** A file starts with the rows `Date,AAA,BBB`, `,Apple Inc,Boeing Co` and `,USD,EUR`. It was read with the symbols `Apple Inc` and `Boeing Co`, and exit 0.

**Cause.** A header needs a digit in its second row below at the latest. So the true one was passed over as a title, and the next row has the form of pandas's header.

**Fix.** If the headings are all different, start as tickers do and are no fields, every row below that has no time and no digit is passed over, unless the first looks like tickers too.

**Not chosen.** Doing so under any headings. `Date,PX_LAST,PX_LAST` or a row of names may stand above the symbols, and 0.6.0 read those rightly.

**A first attempt** did not ask about that row. A model tester showed that names in capitals, or ISINs, above the symbols then took their place.

**Left.** `Date,AAPL,CSCO` above `,APPLE,CISCO` has the form of the same two rows swapped, which 0.6.0 read rightly. The lower is taken, as it was: `tests/bugs/test_rows_under_a_header.py`.
A refusal would be safe, but would stop those files, so it was not chosen.

**Test.** `LaterHeader.SeveralRowsUnderTheSymbolsDoNotTakeTheirPlace`. Its first case was an expected failure.
