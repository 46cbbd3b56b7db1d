# A list gave its benchmarks and not its holdings

**Found by** a tester (a model), on real processes, after the first fixes of release 0.6.0.

**How it showed.** Under `Instrument,Benchmark Ticker` the members were QQQ, SPY and XLE. Release 0.6.0 was right.

**Cause.** The fix of [242](242-list-takes-wrong-column.md) ranked any words before `Ticker` above `Instrument`, `Code` and `Stock`.

**Fix.** Such a column is a rival if it holds as many different symbols. Words such as Benchmark and Hedge yield to it. Otherwise the table is refused.

**Cost.** `Code,Trading Symbol` with different cells now needs a heading `Symbol`.

**Test.** Five cases in `tests/traces/lists/cases.json`, for the command line, Python and the screen.

A second tester (a model) found that `Holding,Benchmark Ticker` still gave the benchmarks, as `Holding` is no known heading. Such a column is now refused beside any other of tickers.
