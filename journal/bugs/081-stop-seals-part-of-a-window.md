# SIGTERM on `feed` sealed a window with part of its quotes

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** After resuming, 31 of 100 results differed from the file's.

**Cause.** A stop ended the line, which lets the window of its last quote close.

**Fix.** A run that a later one can continue waits for its receipts and leaves the line open. A follower still ends it
if its source is at rest and the last window has closed. Sending on to the end of the step was rejected: other lines
would then seal later windows without naming this one. A stopped pipe now also sends what it has already read.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_file_that_is_stopped_part_way_gives_the_results_of_the_whole`.

**Cost.** Results name the line as missing until it is run again or retired.
