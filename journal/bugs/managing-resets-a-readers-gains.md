# The right to manage a book made a reader's gains start again

**Found by** a model that tested release 0.8.0.

**How it showed.** `user:bob` became `manage:user:bob`, and Bob's gain of the day began at 0.

**Cause.** Books looked for the former date under the share's exact text. Views had their own copy of the rule, which left out `manage:`.

**Fix.** Both use `whom_of`, as the rights do.

**Tests.** `test_the_right_to_manage_keeps_the_date_of_a_share` in `tests/operations/test_shared_past.py`.

**Cost.** None. A date that 0.8.0 has moved in this way stays.
