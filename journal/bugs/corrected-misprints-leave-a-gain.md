# Corrected misprints left a false gain

**Found by** a model that tested release 0.8.0.

**How it showed.** Prices of 100, 50, 10 and 100 left a gain of nearly eight times the position. A misprint that was the first price after a halt left +900% in `overnight`, and a rule on deviations saw a loss of as much.

**Cause.** Only an instrument's last jump was remembered, and what cancelled it was booked as a gap or not by the correction alone. The ledger and the rules each had their own code for it.

**Fix.** A change that comes back to the price before any recent jump takes the position's gain, and its part in gaps, back to what they were then. `Corrections` does that for both. A stack of open jumps was considered first. It was dropped because whether a jump is still open would depend on where the reader of the steps began, and one reader serves all books. A true move of up to a quarter of the misprint may now lie across it, as after a night.

**Tests.** `Misprints.LeaveNoGainOnceTheyAreCorrected` and `LeaveTheTrueGapOfAHalt`. The random tests in `tests/unit/exposure` compare both sums with one that follows each slice of a position by itself.

**Cost.** Each step visits the instruments that have jumped in the last five minutes. Gains are not stored, so past ranges with such prices give the new figures too.

**Found again** by a model that tested the fix. After 100, 50, 120 and 100, a true rise to 120 gained 90%: it undid the jump from 120, which remembered the false sum of its time. Now a jump inside a cancelled stretch cannot be undone. That is decided for each lot, so it does not depend on where a reader began. Keeping such jumps with a mended sum was rejected on paper: 100, 10, 160, 100 and later 1, 100 would still gain 22%. The cost: if a misprint lands near the price before a true jump, its correction now counts as it came, so 100, 50, 105, 50 gives -47% and not -50%. See `Misprints.StayCancelledWhenThePriceComesNearThem`.
