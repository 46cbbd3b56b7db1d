# A line that moved to a site was stored again

**Found by.** A model reviewer of release 0.4.0.

**It showed.** After `sites add` took over a line, `feed --follow` stored its whole file again.

**Cause.** A cursor stayed in the log that stored it.

**Fix.** Before a new run starts, its log asks the others that may have the line (`sites/handover`). One that has a cursor ends its own run, and answers once that is committed. The newest cursor wins. Twins that have numbers in another log are refused.

**Test.** `tests/sim/sites/moving_test.cpp`, `tests/e2e/test_moving_lines.py`.

**Cost.** A new run of a line that another log has had waits for a round trip, and for up to 5 s if that log does not answer.

At first a site asked about every new run. An existing test showed what that costs: just after a cut, a new line waited for seconds. The main log now tells each site which lines are worth asking about.

**Left open.** A log that does not answer in time is gone without, and the producer is only warned. The unreleased work closed that with holds, by which a site that is cut off opens no line that it did not have before. That takes away what sites promise today, and there was no time to test it on this code.
