# A producer in a crash loop stopped all results

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** A line that opened as history every 3 s and sent nothing gave no result for 20 s. So did a
supervised `feed --follow` on a file with a bad row (core-3).

**Cause.** Each new run was given 5 s anew.

**Fix.** A run that replaces one which was never heard takes over what is left of its patience.

**Test.** `AProducerThatKeepsDyingAtItsStartIsWaitedForOnce` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** The run that works at last is named as missing until it sends.
