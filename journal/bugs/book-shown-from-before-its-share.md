# A reader saw a book from before it was shared

**Found by** a model that tested release 0.8.0.

**How it showed.** With the correlators down, the owner took a position out and then shared the book. The reader's `/v1/pnl` named the position and its gain. With no fault, a range that began and ended at the share gave the net and gross of the revision before it.

**Cause.** A share was dated by the newest result that the publisher had shown, which can be far behind the seals. And an empty range read the book without asking who for.

**Fix.** From format 8 a new share is stored without a date, and takes that of its entry. `Books::readable_after` is the one answer to what a reader may see. It takes the stored date only as a lower bound, and steps through the book's earlier entries to the first that has the share, so shares that are stored already are right too. Gains, rules on them, `?version=` and exposures ask it. A book's share that a restore held counts from its reinstating, since the owner may have traded meanwhile. See [the decision](../dating-shares.md).

**Tests.** The first two in `tests/operations/test_shared_past.py`, `Restored.DatesABooksReinstatedShareAnew`, and `BookShares.ThatWereDatedTooEarlyCountFromTheirEntry`.

**Cost.** A publisher reads a few earlier entries of a shared book at the first question about its past. A reader whose share was taken away and given again no longer sees the revisions of the first share.

**Found again** by a model that tested the fix. In format 7, two shares with no result between them have the same date, and the search stopped at the first. It now goes back from the present entry until one lacks the share. So a publisher reads, once and in turn, every entry back to the time that a reader asks about. That was not timed. `BookShares.ThatWereDatedTooEarlyCountFromTheirEntry` has the case.
