# A list of holdings is read as its benchmarks

**Found by** a tester (a model).

**It showed.** Under `RIC,Benchmark Ticker`, holdings such as `0700.HK` gave way to the second column.

**Cause.** Only that has a known heading, and cells with digits raise no doubt.

**Fix.** Two earlier fixes had each named more kinds of cell that raise doubt. Now a table's column whose heading says benchmark, hedge, parent or proxy is never its list.
One that says ETF, index, sector or currency may be, unless an unknown column has about as many tickers or numeric codes.

**Cost.** A table of nothing but benchmarks needs the heading `Symbol`, and so does `ETF Ticker` beside ISINs or whole numbers of four to six digits.

**Test.** Five cases in `tests/traces/lists/cases.json`, for the command line, Python and the screen.
