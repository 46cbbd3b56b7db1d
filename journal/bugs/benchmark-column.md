# A list of holdings is read as its benchmarks (open)

**Found by** a tester (a model).

**It showed.** Under `RIC,Benchmark Ticker`, holdings such as `0700.HK` gave way to the second column.

**Cause.** Only that has a known heading, and cells with digits raise no doubt.

No fix has been tried. `tests/bugs/test_benchmark_column.py` is expected to fail.
