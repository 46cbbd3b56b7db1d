# Following a closed market's file stopped all results

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** Beside a feed that was 3 s behind, no result came for as long as the file had no new row.

**Cause.** The age of the last row became the line's lag, and with no timely line its `idle` was waited for.

**Fix.** A line that opened with history and has never kept pace with the clock is waited for only until a
step and 5 s after its last quote. Then it is named.

**Test.** `TheAgeOfAClosedMarketsLastRowIsNoLag` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** The line is named as missing, not as silent, since it may be a delayed feed. One whose next bar
takes longer than that can be late once.

## Another case (core4-2)

A model found the same for a line without `history` that sends one old quote, as a snapshot does. The rule now also holds for any line or site that stands behind what is sealed.
It does not hold for every line that has yet to keep pace, since a delayed one that quotes rarely would then be late. The test is `NorIsThatOfALiveLinesSnapshot`.

A tester of that fix showed its cost (fixesN-1): a feed of bars that joins behind another looks like a snapshot until its second bar, which was late. So the rule now takes
a line that is over a minute behind what is sealed. Following a nearer one stops results for a minute at most, once. A further one still has its second bar late, and is named meanwhile.
The test is `SoIsOneThatJoinsALittleBehindWhatIsSealed`.
