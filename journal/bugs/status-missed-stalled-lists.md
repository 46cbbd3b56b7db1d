# `status` never counted a list view as stalled

**Found by** a model, from reading.

**How it showed.** With the judges paused for a minute, `status` did not count the list.

**Cause.** The gateway watched only the views of the settings.

**Fix.** It watches lists by the same rule, and gives only their number, since their names are private.

**Test.** `test_status_counts_the_lists_that_get_no_result_and_names_none`.
