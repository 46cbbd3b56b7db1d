# A bad row in a pipe dropped the good rows of the same read

**Found by.** Model testers of release 0.4.0 (clients, reports).

**It showed.** 50 rows were gone, while the message blamed a later line.

**Cause.** The stream threw for the whole read.

**Fix.** It takes the rows before the fault, returns their quotes, and throws at the next call. Numbered rows are
checked inside the stream, so the same holds for them.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_pipe_is_stored_up_to_a_row_that_is_torn_or_bad`.

**Cost.** None.
