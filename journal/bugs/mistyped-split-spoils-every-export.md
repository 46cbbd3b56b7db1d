# One mistyped split made every later export unreadable

**Found by** a model tester of release 0.6.0. `comove split --at 2204-06-10T00:00Z` was accepted, and `replay` refused each export from then on.

**Cause.** The command took times that the reader of files does not.

**Fix.** Both take 1971 to 2099. An export leaves out the splits beyond that which a log already has.

**Cost.** None. **Test.** `test_a_split_at_a_mistyped_time_is_refused` in `tests/e2e/test_splits.py`.
