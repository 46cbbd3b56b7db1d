# Another day's quotes were taken for copies

**Found by.** A model tester of release 0.4.0 (sealing).

**It showed.** After a change of leader, an earlier day under the same name was acknowledged whole, and not stored.

**Cause.** Only the leader that took a quote could compare a copy with it.

**Fix.** The ledger keeps an outline of each run in up to 64 stretches, each with the span of its times and the hash of one quote (`twin_stretches`). The spans are exact, so a true copy never fails.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `AnotherSourceUnderTheSameNumbersIsNotTakenForCopiesByALaterLeader`.

**Cost.** About 35 bytes in each record of twins, and 3 KB for each run.

A hash of every quote would be exact, but is 1 MB in each checkpoint for every second of a busy line. So a new leader still misses a single old copy whose price alone differs.

## Second attempt: a checksum for each stretch

Each stretch also has the count of its quotes and the sum of their hashes, fills included. A twin's connection sums the copies that it
carries of a stretch, and when the counts meet the sums must. So any leader stops a twin that sends a file or a day again with one price
changed. The test is `ALaterLeaderNoticesOnePriceThatDiffers` in `tests/sim/gateway/twin_restarts_test.cpp`. It costs 8 bytes in each
record of twins and in each stretch.

**Still open.** The check comes at the stretch's end, so earlier batches have been acknowledged by then. A twin that starts within a stretch,
or lacks one of its quotes, is not checked there. An exact check needs a hash of each quote, or reading the log back for each copy.

## A quote under another number

Release 0.4.0 stopped a twin that had one quote more or less than the other. The test `Differing` lost those two cases when twins
began to fill each other. They cannot come back. A twin with a quote less has lost a packet. A twin that gives a quote a number which the other
has left out sends, byte for byte, what a sound twin sends if the source repeats a quote and each twin has lost one of the two. Both must
be stored and stop nobody. The repeated quote changes no price. `twins_test.cpp` now has both cases with their exact outcomes, and a third:
a twin whose numbers stay shifted is stopped at the first number that the other has.
