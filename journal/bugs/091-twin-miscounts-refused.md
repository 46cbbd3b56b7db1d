# A twin's totals called stored quotes refused

**Found by.** A model tester of release 0.4.0 (security).

**It showed.** 2,000 refusals were counted as 11,000.

**Cause.** The run's ranges were joined beyond 64, and the clients charged a joined range anew to each receipt.

**Fix.** Each connection is told its own refusals, once and exactly.

**Test.** `python/tests/test_twins.py`, `test_thousands_of_refusals_are_counted_exactly`.

**Cost.** None.
