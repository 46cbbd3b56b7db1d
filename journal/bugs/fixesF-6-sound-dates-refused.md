# The checks of dates refused two kinds of sound file

**Found by** a model that tested fixes. It was never released.

| Refused | Cause | Fix |
|---|---|---|
| Closes from several sources, with `--where` | Rows that were not wanted counted as repeats | They are left out |
| After-hours trades in UTC, beside their trade date | A time could not follow its date | It may, until 08:00 |

**Test.** `test_rows_that_are_not_wanted_are_no_repeats`, `test_whole_times_may_fall_in_the_night_after_their_trading_date`.

**Cost.** Times of day that all precede 08:00, and were given the very next date, are taken as written, as in 0.4.0.
