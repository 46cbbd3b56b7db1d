# `gen` with a new `--start` made a false return

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** Its first step was a jump for every instrument.

**Cause.** Any `--start` was taken for the earlier run's.

**Fix.** The line's cursor holds the start, and another one waits out the gap.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_generator_with_a_new_start_leaves_a_gap`.

**Cost.** A line that is new, or has another program's cursor, still begins at once, since a second part of one market
must.
