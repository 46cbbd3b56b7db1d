# A day's file of daily prices counted a day off, unless they were headed `close`

**Found by** a model that tested fixes. 0.4.0 has it.

**How it showed.** Prices of 20:00 in New York counted on the next date, where a file of several dates put them on their own.

**Cause.** [A single date](clients2-4-one-date-counts-a-day-off.md) was dated only if it held closes.

**First attempt.** Any rows of one time were dated as daily bars. That [moved snapshots](fixesI-1-snapshots-taken-for-days.md), which have the same bytes.

**Fix.** The reader stops if rows of one time show another date than they have in UTC. `--bar-seconds` says which they are.

**Test.** `test_prices_of_one_time_that_has_two_dates_are_asked_about`.

**Cost.** At a step of a day, such a snapshot needs `--bar-seconds 0`.

**Left.** A single row cannot be told from the first of a day's ticks, and to ask would stop every live line of ticks at that step. Where the two dates agree, such a file
has other times once it grows by a second date, so its first is stored again. The tests are in `tests/bugs/test_reading.py`.

The two readings of that file must agree for it to resume. Reading one date as daily is the first attempt, which failed. Reading several dates as written would change the bookmarks of all such files that 0.4.0 has fed.

**Later.** 0.6.0 replaced this with [one rule](../rows-date-themselves.md), and its tests moved to `tests/e2e`.
