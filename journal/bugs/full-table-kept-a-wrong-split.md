# A full table of splits kept a wrong one for good

**Found by** a tester (a model), with `full_table_of_splits_cannot_withdraw_a_wrong_one`.

**How it showed.** Once the log had its 2 MiB of splits, `split X 1:1` was refused, and so was a correction.

**Cause.** The leader asked for room even for a split that takes another's place.

**Fix.** Only a new split needs room. A corrected ratio can be a few bytes longer than the one before.

**Test.** `test_a_split_can_be_withdrawn_once_the_table_is_full` in `tests/e2e/test_splits.py`.
