# A withdrawn split blocked the one that `feed` found

**Found by** a model tester of release 0.6.0. `feed` said "rescaled by 4" and exited 0, and the cluster had 0.06 for 0.90.

**Cause.** The leader confirmed any announcement at the time of a split that it knew, also of a withdrawn one.

**Fix.** It refuses, and `feed` stops before the quotes. Storing it was rejected: a person who withdraws a false split would get it back with the next run.

**Cost.** None. **Test.** `test_a_withdrawn_split_is_not_called_taken_out` in `tests/e2e/test_splits.py`.
