# A day of ticks was stored at midnight

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** Under `date,trade_time`, 2,400 quotes all had 00:00:00, with exit 0.

**Cause.** The time fell back on `date`, and nothing looked at the other column.

**Fix.** If all times are midnights, most rows repeat a symbol and date, and a column of times tells them apart, the reader
stops and names both columns. A date column may now have a midnight after its dates, so that the advice works.

**Test.** `tests/e2e/test_bare_dates.py`, which follows the advice.

**Left.** One day whose times are bare numbers, such as 93000, under an unknown heading is still read at midnight.
