# Python rounded prices to the caller's decimal context

**Found by.** Model testers of release 0.4.0 (clients, review, reports).

**It showed.** With a precision of 6, 104250.25 was stored as 104250.

**Cause.** `Decimal.scaleb` is arithmetic, and rounds by the thread's context.

**Fix.** `values.py` has a context of its own, which cuts.

**Test.** `python/tests/test_prices.py`, `test_the_callers_decimal_context_changes_no_price`.

**Cost.** None.
