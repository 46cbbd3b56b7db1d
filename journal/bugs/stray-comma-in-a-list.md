# A stray comma or round brackets cost a list its symbols

**Found by** a model tester. 0.6.0 does it too.

**It showed.** `Tesla, Inc.,TSLA` under `Name,Symbol` gave the symbol `Inc.`, and `1,5,TSLA` under `Weight,Symbol` gave `5`. `('AMZN', 'CVX')` lost AMZN.

**Cause.** Nothing compared a row's width with the headings', and only square brackets were dropped.

**Fix.** In the command line, Python and the screen, the comma before `Inc.` or `Ltd.` ends no cell, and one pair of round or curly brackets is dropped.
A wider row is refused if its symbol's cell looks like none, and the cell that it would have moved to does, unless a later figure such as `1,000` explains its width.
That exception first let `Alphabet, Inc,GOOGL,100,175.25` through, as a model tester found. It no longer holds for a cell that starts with a word in small letters.

**Not chosen.** Refusing every wider row. 0.6.0 rightly read those with `1,000` after the symbol.

**Left.** Without headings, other names with a comma, such as `TESLA, INC.`, can make all cells symbols. None is lost, and the view reports the names as unknown.

**Tests.** Eight cases in `tests/traces/lists/cases.json`, from "names with a comma before Inc." on.
