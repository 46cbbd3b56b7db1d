# A quantity's minus was lost beside its unit

**Found by** a model that tested the fix of [clients4-2](clients4-2-sides-in-the-quantities.md).

**How it showed.** `-500 shares` beside unsigned values was a long, and a Position beside `HK$110` was money, with no question.

**Cause.** The first fix saw only one word beside a number.

**Fix.** Everything around the figure counts, so quantities that differ in it are asked about. The dialog then asks the side of each such cell, if there are at most six.

**Test.** "a side in the quantity's cell" and "prices that carry their unit" in `web/test/positions-doubts.test.js`.
