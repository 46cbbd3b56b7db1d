# A spreadsheet's `mm:ss.0` was read as hours and minutes

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** Twenty minutes of ticks were stored over twenty hours. Beside it, `YYYYMMDDHH` and `YYMMDDHHMMSS` were read as epoch times.

**Cause.** A clock could have a fraction without seconds. Numbers were judged by their size alone.

**Fix.** Such a clock is no time. The reader asks if all of a sample's numbers are such dates, with at least three days or times among them.

**Tests.** `tests/e2e/test_lookalike_columns.py`.

**Left.** Packed hours of one or two days, and a followed file's first row, are still epoch times: so are some runs of seconds from 2032 on. The test is in `tests/bugs/test_reading.py`.

**Later.** 0.6.0 replaced this with [one rule](../rows-date-themselves.md), and its tests moved to `tests/e2e`.
