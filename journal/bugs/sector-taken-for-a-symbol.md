# A sector's heading in a list was taken for a symbol

**Found by** a model tester.

**It showed.** `Energy` on a line of its own, above `XOM` and `CVX`, became a third symbol. So did the row `Financials,,` of a table.

**Cause.** Only several words made a row a note.

**Fix.** A usual sector's name that has its row to itself, above a symbol in capitals, is refused by the command line, Python and the screen. It may be a symbol, so it is not dropped, and quoting it makes it one.
Names in capitals are symbols as before.

**Left.** Each of these is also the text of a commoner list, which a refusal would stop (` / ` is a line end):

| Text | Is read as |
|---|---|
| `Gold / NEM / AEM`, where the first is a heading | Three symbols |
| `AAPL,7203 / XOM,6758`, which are four symbols | Two positions with their values. One such row alone is two symbols. |

**Tests.** Four cases in `tests/traces/lists/cases.json`. `test_a_list_with_two_readings_gets_the_rarer_one_or_is_refused` in `python/tests/test_list_views.py` is expected to fail.
