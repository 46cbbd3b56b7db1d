# Two rows under a wide table's header made the names its symbols

**Found by** a model tester. 0.6.0 does it too.

**It showed.** A file starts with the rows `Date,AAA,BBB`, `,Apple Inc,Boeing Co` and `,USD,EUR`. It was read with the symbols `Apple Inc` and `Boeing Co`, and exit 0.

**Cause.** A header needs a digit in its second row below at the latest. So the true one was passed over as a title, and the next row has the form of pandas's header.

**Fix.** If the row that would be passed over looks like tickers and the next does not, the file is refused, with its line and the remedy.

**Two attempts** read it under the upper row instead. After each, a model tester found files whose names in capitals then displaced their symbols, such as `TOYOTA` above `TM US`.

**Cost.** Those files, which 0.6.0 read rightly, are refused too if their names are single words and their symbols do not look like tickers. A third tester showed that `AAPL US` and `EURUSD Curncy` must count as tickers, which also reads `TM US` again.

**Left.** Symbols in small letters, or with a rarer market's code, still give way to their names. `Date,AAPL,CSCO` above `,APPLE,CISCO` has the form of the same two rows swapped, which 0.6.0 read rightly. The lower is taken, as it was: `tests/bugs/test_rows_under_a_header.py`.
A refusal would be safe, but would stop those files, so it was not chosen.

**Test.** `LaterHeader.SeveralRowsUnderTheSymbolsDoNotTakeTheirPlace`. Its first case was an expected failure, which asked for the symbols and now gets a refusal.
