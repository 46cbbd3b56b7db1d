# A frame's ticks were stored at midnight, though its CSV was refused

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** With an index of dates and the times under `second`, all 400 quotes had one time.

**Cause.** The client names the index with `--time-column`, and that flag turned off the reader's check for bare dates.

**Fix.** The check is made with that flag too. `--repeats` turns it off.

**Test.** `test_an_index_of_dates_is_not_the_time_of_ticks_that_have_their_own`.
