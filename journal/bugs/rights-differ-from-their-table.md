# `operate` or `create` alone allowed nothing

**Found by** a model that tested release 0.8.0.

**How it showed.** A token with only `operate` could not name a destination, and one with only `create` could make nothing.

**Cause.** Every route asked for `read` first.

**Fix.** Destinations ask for what each method needs. Nothing can be made without reading it, so the table says that `create` needs `read`, and `tokens create` refuses a token that has only `create`.

**Tests.** `test_each_right_allows_what_its_table_says` in `tests/operations/test_shared_past.py`.

**Cost.** None.
