# Commands exited with 0 when their output was lost

**Found by.** Model testers of release 0.4.0 (review, reports).

**It showed.** `watch`, `settings`, `status` and `calibrate`, into a full device.

**Cause.** Nothing looked at the stream's state.

**Fix.** `main` flushes and checks it for every command, and `watch` after each message.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_output_that_cannot_be_written_is_an_error`.

**Cost.** None.
