# The C++ `Feed` failed on unlimited patience, and took quotes after a fork

**Found by.** A model tester of the connectors.

**It showed.** `Duration::max()` threw at once. A child's quotes went nowhere, as in Python.

**Cause.** The patience overflowed the clock, and the feed's thread is not copied.

**Fix.** The patience is capped, and every call throws in a child.

**Test.** `tests/unit/client/feed_test.cpp`.

**Cost.** None.
