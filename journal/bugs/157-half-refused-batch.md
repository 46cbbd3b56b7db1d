# A batch with every other quote refused moved the lead

**Found by.** A model tester of release 0.4.0 (suspects).

**It showed.** The leader stalled for longer than an election takes.

**Cause.** 30,000 ranges each had a reason formatted, were logged, and were joined one by one.

**Fix.** Only 64 get a reason of their own, and the rest are joined as they are found. A twin's are joined in one pass before they are logged, since it is told of each.

**Test.** `tests/sim/gateway/protocol_test.cpp`, `ABatchWithEveryOtherQuoteRefusedMakesASmallRecord`.

**Cost.** A batch's later ranges are joined, where its earlier ones were.

The first fix still made all the ranges, and joined them afterwards. On a loaded machine the lead went on changing.
