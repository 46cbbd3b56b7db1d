# A day's file of daily prices counted a day off, unless they were headed `close`

**Found by** a model that tested fixes. 0.4.0 has it.

**How it showed.** Prices of 20:00 in New York counted on the next date, where a file of several dates put them on their own.

**Cause.** [A single date](clients2-4-one-date-counts-a-day-off.md) was dated only if it held closes.

**Fix.** At a step of a day, any rows that all have one time are dated too.

**Test.** `test_daily_bars_have_the_same_date_alone_and_among_others`, with `last`.

**Cost.** At that step, a folder of snapshots with a zone, several a day, needs `--repeats`.

**Left.** A single row, and so a followed file, cannot be told from the first of a day's ticks. To date it would stop every live line of ticks at that step. The test is in `tests/bugs/test_reading.py`.
