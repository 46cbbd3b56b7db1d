# Times of day with an added date overruled the column of dates

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** After `pandas.to_datetime` on a column of clock times, two days were stored on top of each other, on today's date.

**Cause.** The date cell was used only if the time had no date, and the two were never compared.

**Fix.** The reader stops if the sample's times all have one date, and a quarter of its dates are earlier, or over a week later.
A test of each row was passed over, as it would refuse night sessions and stale quotes.

**Test.** `test_a_date_that_was_added_to_times_of_day_overrules_no_other`.
