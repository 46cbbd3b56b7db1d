# A day of ticks was stored at midnight

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** Under `date,trade_time`, 2,400 quotes all had 00:00:00, with exit 0.

**Cause.** The time fell back on `date`, and nothing looked at the other column.

**Fix.** If all times are midnights, most rows repeat a symbol and date, and a column of times tells them apart, the reader
stops and names both columns. A date column may now have a midnight after its dates, so that the advice works.

**Test.** `tests/e2e/test_bare_dates.py`, which follows the advice.

**Second attempt.** One day whose times were bare numbers, such as 93000, was still read at midnight. Now the reader also stops if it finds no such column,
but a symbol has several prices on the one date. The test is `test_a_day_of_ticks_whose_times_are_bare_numbers_is_not_read_at_midnight`.
