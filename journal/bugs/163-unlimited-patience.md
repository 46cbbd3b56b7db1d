# An unlimited patience failed at once

**Found by.** Model testers of release 0.4.0 (suspects).

**It showed.** The first wait raised OverflowError.

**Cause.** The patience was added to a clock as it stood.

**Fix.** It is capped at what the clock can hold.

**Test.** `python/tests/test_interrupts.py`, `test_patience_may_be_unlimited`.

**Cost.** None.
