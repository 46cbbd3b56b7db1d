# A run that was fenced while it waited was never told

**Found by.** A model tester of release 0.4.0 (sealing).

**It showed.** `flush` waited out its patience, without its last receipt.

**Cause.** The notice was only ever the answer to a batch.

**Fix.** A run gets its receipt just before the next is applied, and the notice once that is committed.

**Test.** `tests/sim/gateway/last_word_test.cpp`.

**Cost.** None.

One in 360 seeds of lossy twins also stalled for good after `retire`, in a way that fits this: a client sends no batch before its first receipt.
