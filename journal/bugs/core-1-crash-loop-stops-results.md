# A producer in a crash loop stopped all results

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** A line that opened as history every 3 s and sent nothing gave no result for 20 s. So did a
supervised `feed --follow` on a file with a bad row (core-3).

**Cause.** Each new run was given 5 s anew.

**Fix.** A run that replaces one which was never heard takes over what is left of its patience.

**Test.** `AProducerThatKeepsDyingAtItsStartIsWaitedForOnce` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** The run that works at last is named as missing until it sends.

## Another case (core4-2)

A model found that beside a delayed feed, a loop of runs that say `idle` still stopped all results: each was starting for 4 s anew. Runs that follow each other within 5.5 s now share
those 4 s, and a site's word does not renew them. The test is `AnIdleProducerThatKeepsDyingHoldsUpADelayedFeedOnce`, and for a site `BesideADelayedFeed`.
The `idle` of the run that works at last is believed at once, as that of one older run would be.
