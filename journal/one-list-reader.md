# One reader of lists of symbols

Session 1.

**Problem.** The command line, Python and the screen each had a reader, of 1,388 lines in all, and every fix went into three.
None knew the market, so they told a column of symbols from others by lists of countries, sectors, currencies and exchanges.
`3.5T` passed for a symbol, R's row numbers became the list, and `Gold` above `NEM` and `AEM` was a member.

**Rule.** There is one reader, in C++. The command line calls it, and the screen and Python post their text to a publisher. A table's
column is the one that is named, or headed as symbols, or holds the market's symbols. A word that the market lacks is refused among tickers.

| Option | Outcome |
|---|---|
| Two strict forms: bare symbols, or a table headed `symbol` | Not built. It refuses rows pasted from a screener, and R's and pandas' saved vectors, which have one reading. |
| The market alone decides | Not enough. Lists are made before the feed starts, so a cell's look decides where the market knows no column. |
| Dropping words that the market lacks | It would lose a future such as `Crude Oil` that has yet to trade. They are refused, and double quotes keep one. |
| A row with cells to spare is refused | That refuses every table of R's. Its symbol is sought from the left and from the right, and it is refused only if both fit. |

**Numbers.** Five small lists gave 267 resaved variants, which both releases read with `replay --symbols-file`.

| 0.7.0 | Now | Files |
|---|---|--:|
| The five symbols | The same | 155 |
| Refused | The five symbols | 65 |
| Other symbols | The five symbols | 5 |
| Other symbols | Refused | 17 |
| Other symbols | Other symbols | 16 |
| Refused | Refused | 9 |

No file that 0.7.0 read rightly is refused. The variants that give other symbols have a symbol changed on purpose, or no rows.
Of the 122 cases that the three readers shared, eight that were refused are now read. Six that were read now need the market,
such as `XOM,ENERGY,100` in a table of three rows.

**Wrong guesses.** pandas heads a series `0`, so I took that for a heading, and lost the first row of `0,AAPL`. Counting only
codes of four digits or more chose the names in `700,TENCENT`. A long word in lower case is no sign of prose: `ethereum` is a symbol.

**Left.** A heading in capitals above bare symbols, such as `HOLDINGS`, looks like a symbol. It is reported as unknown.
