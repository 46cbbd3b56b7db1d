# A single gateway that lacked its oldest segment counted no loss

**Found by** a model that tested the fixes of lost entries.

**How it showed.** With no retention limit, the first segment was removed while the gateway was stopped. `feed` then called its quotes stored, and
`export quotes` blamed retention. Both exited with 0. Only the gateway's own log warned.

**Cause.** The log just started later, and only a segment that it listed could count as lost.

**Fix.** A single gateway with no limit notes in `retained` where its log starts. A later start is a loss, as that of any other segment is, until the segment is back.
`status` counts a damaged file, `feed` exits with 1, and so does `export quotes`, which says that the quotes were lost.

**A wrong guess.** Counting every late start without a limit as a loss would accuse a folder of 0.4.0 whose limit had been lifted, for good. `checkpoint-spare` does not tell them apart, as 0.4.0 wrote none.
So a segment that went before the first start of 0.5.0, or together with `retained`, is not counted.

**Tests.** `tests/sim/log/lost_start_test.cpp`, `tests/operations/test_lost_entries.py`.

**A test that was replaced.** `ASegmentThatComesBackIsNoLossAndALaterOneIsNew` gave the scrub 20 s to find a missing segment, from a random start in a log that grew to 124 segments. The new write moved that draw,
and it took 26 s. Letting a read find the segment was less strict, as a model that checked it said. The log now rests during the wait, so that a whole pass fits into it.

**Cost.** Deleting a single gateway's oldest segments by hand now counts as a loss. A limit is the way to make room. One field in `Page`.
