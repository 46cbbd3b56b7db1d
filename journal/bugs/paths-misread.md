# Folders were misread, and differently in archives

**Found by** a model that tested the files of other programs. Partitions by `market` were mixed into one series. A zipped Delta table, or one of its partitions, gave its removed rows. `symbol=XOM` and `part-00000-...` became symbols.

**Cause.** Only Parquet had partitions, and only for a few keys. The rules for hidden and managed folders were in the code that lists folders, which an archive's entries never passed.

**Fix.** `why_left_out` judges every member, and the folders above a given one are looked at too. [A partition is a column](../partitions.md) in every format. A piece or a key gives no symbol.
`XOM.jsonl` gave that whole name as its symbol, and now gives XOM.

**Tests.** `tests/unit/files/partitions_test.cpp`.

**Cost.** Folders with one symbol for the same time need a flag even if they are one series. An archive whose files all lie below a hidden folder must be unpacked.

## What the fix broke

A second model tested it, and 0.8.0 had read all of these rightly. Their tests are in the same file, and `test_a_folder_does_not_hide_a_column_that_changes`.

| It showed | Cause | Now |
|---|---|---|
| Below `instrument=spot`, all files had the symbol `spot` | The key always beat the file's name | A name in capitals that differs stops the job. Other names are compared across files, as folders are, so one such file alone still gets the folder's symbol. |
| `exchange=us` hid a column `venue`, and `symbol=BTC` a column `pair` | Folders ranked with the headings | A text file's own column comes first, unless it is a mere id. In Parquet they rank as in 0.8.0, and a hidden column that changes is asked about. |
| Trades partitioned by exchange were refused | Any unread key counted as another series | Venues are one series unless their ranges of prices lie 2% apart. Passing over them would mix two currencies again. |
| `000001_20260310.csv` and `GC=F_2026-03-10.csv` had no symbol | They passed for Hive's piece, and for a key | Hive's attempt is one digit, and the date is taken off first. |
| A wide table below `symbol=SPY` was refused | The folder made it long | A table of tickers stays wide. |
| A folder beside `metadata/x.metadata.json` was refused | It passed for Iceberg's | Above the input, only Iceberg's numbered names count. |

We did not let the sample decide between a folder and a column: two files of one table could then name one symbol or venue differently.
Three million trades in ten venues' folders take 0.97 to 1.06 s of processor time to `read`, against 0.86 to 0.92 s in 0.8.0, in three alternating runs on a busy machine.

## What that broke in turn

A third model found that `TS,BP,AP` below `symbol=AAPL` now passed for a wide table of two stocks. Parquet below a symbol's folder is long again, as in 0.8.0, and so is text that has headings of prices.
It also found `5.csv`, `7203.csv` and a lone `btcusdt.csv` still named `spot`. No rule on the name can tell `btcusdt` from `quotes`, so the key decides: unless it says symbol or ticker, a text file with any other name stops the job.
`instrument=XOM/quotes.csv` now needs a flag, and 0.8.0 gave it a wrong symbol. The tests are `HeadingsOfPricesInCapitals...`, `AKeyDoesNotHideTheSymbolsInNames` and `test_short_headings_below_*`. No further tester has tried these two fixes.

Parquet below `symbol=` was also refused for names such as `AAPL_NBBO` and `Q1`, and for overlapping `data-0` and `data-1`. That folder was a column of the table, so any name passes. Files whose names differ by more than a number are still compared, which keeps two contracts apart.
Databento's billionths under $0.001 passed for whole prices. If they differ and are all multiples of its finest tick, the job now asks. One such price alone still passes, since 42,000 may be an index. The tests are in `tests/e2e/parquet_cases.py`.

**A later find, by a tester (a model).** Taking `LAST` or `BP` and `AP` for prices below any symbol's folder made a wide table with the ticker `MID`, below `instrument=equities`, into the one symbol `equities`.
That now holds only below `symbol=` or `ticker=`. Under a looser key the reader asks for `--layout`. Test: `Paths.TickersThatMayBePricesAreAskedAboutBelowASymbol`.
