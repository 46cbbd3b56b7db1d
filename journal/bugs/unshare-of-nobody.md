# A mistyped `unshare` took nothing back, in silence

**Found by** a tester (a model) of the fix of [several shares as one](several-shares-as-one.md).

**It showed.** `change("book", new_list, unshare="user:bob,team:risk")` succeeded, and Bob read the new list. `team:risk,everyone` was still stored as one share.

**Cause.** The clients remove shares themselves, so the server never sees the slip. Python said nothing, and the command warned but made the change.

**Fix.** Both refuse the whole change if an `unshare` matches no share. That needs no copy of the server's grammar, and also catches a wrong name.
The server refuses a share that holds `everyone`.

**Cost.** Giving a finished unsharing again is now an error.

**Tests.** Those of changes that keep the rest, in `tests/e2e/test_views_command.py` and `python/tests/test_list_views.py`.
