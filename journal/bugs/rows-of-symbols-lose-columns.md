# Rows of symbols beside a numeric code still lost columns

**Found by** a tester (a model), whose rows `AAPL,MSFT,7203` and `XOM,CVX,6758` had [since been refused](pasted-rows-still-lose-symbols.md).

**It showed.** With `7270`, a symbol of over five letters or a repeated one, a single column was the list. `6758,SONY` gave the names.

**Cause.** The rows were taken for a table, unless every cell had one narrow form.

**Fix.** No column is dropped that mostly holds different symbols, other than the usual exchanges, currencies and sides. Numeric codes count in the first column, or if one starts with 0.

At first that also refused `XOM,ENERGY,100` and `AAPL,US,100`, which 0.6.0 read. A later column that has only the usual countries or sectors, or ISINs, is dropped again.

**Cost.** These tables, which 0.6.0 read, need a heading. Each has the form of one that it misread (` / ` is a line end).

| Sound | Misread |
|---|---|
| Countries that are all symbols too: `SAP,DE,7203 / ENI,IT,6758` | The same text, as six symbols with Deere and Gartner |
| Other words in capitals: `XOM,OIL,7203 / NEM,GOLD,6758` | The same text, as six symbols |
| Quantities first: `6758,SONY / 7267,HONDA` | The same text, as Tokyo's codes and their names |
| From `variants`, a word other than `about` or the like in the first row of a column of figures, or a stray tab and `more` after `AAPL` | Unknown headings: `ID,value 2024 / MSFT,2401.0`, of which `ID` became a symbol |

**Left.** `AAPL,7203` above `XOM,6758` is the same text as two positions with their values, and is read so. If no code has four digits, `5,HSBC` is taken for five shares of HSBC.

**Test.** Twelve cases in `tests/traces/lists/cases.json`, for the command line, Python and the screen.
