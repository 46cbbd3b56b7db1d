# `flush()` did not wait for a cursor without quotes

**Found by** a tester (a model). After `send_many([], [], cursor=...)`, `flush()` and `close()`, the cursor was lost 8 times of 8.

**Cause.** `flush()` counted quotes. Receipts confirmed such a cursor only for `comove feed`.

**Fix.** They confirm every cursor, and `flush()` waits for one that came without quotes. Against gateways of 0.6.0 it cannot.

**Cost.** One commit's wait, and a few more receipts. **Test.** `python/tests/test_lone_cursors.py`, and `test_flush_waits_for_a_cursor_without_quotes` for C++.
