# A line that had just ended lost its receipt

**Found by.** A model tester of release 0.4.0 (sealing).

**It showed.** Its producer was told "fenced", or hung, though all was stored.

**Cause.** The line was displaced in the same commit as its end, and receipts came only from lines with a place.

**Fix.** The last 256 displaced lines keep how their runs ended, so any leader can give the receipt.

**Test.** `tests/sim/gateway/last_word_test.cpp`.

**Cost.** Up to 256 more lines in a checkpoint.
