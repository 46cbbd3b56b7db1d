# Python rounded floats where a file's price is cut

**Found by.** Model testers of release 0.4.0 (clients, review).

**It showed.** Twins with one source differed, and `send_many` stored a float32 412.1 as 412.100006104.

**Cause.** The fast path rounded to billionths, and `tolist()` widens.

**Fix.** The fast path is taken only if its billionths give the float back. Narrow floats are spelled by NumPy, as
frames already were.

**Test.** `python/tests/test_prices.py`.

**Cost.** A float with over nine decimals takes the slower path through `Decimal`.
