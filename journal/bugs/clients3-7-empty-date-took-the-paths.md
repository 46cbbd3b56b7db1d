# A row with an empty date took the date in its file's path

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** Three days of ticks, with the date written only where it changed, landed on the day of their export.

**Cause.** The path's date was the fallback even beside a column of dates.

**Fix.** It is used only if there is no such column. The row is an error.

**Test.** `test_an_empty_date_is_not_that_of_the_path`.
