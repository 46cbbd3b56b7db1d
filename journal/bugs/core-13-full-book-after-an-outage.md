# After an outage, one delayed line stopped the log

**Found by.** A model that tested the core while bugs were being fixed.

**How it showed.** Nothing was sealed, and the busy line was no longer acknowledged, though the gateway was ready.

**Cause.** With no timely line, windows waited for one that was 15 minutes behind. The busy line's backlog filled
the book, so it was not read, and could not become timely again.

**Fix.** While a full book holds back a line that is not history, no window waits for one that missed the last
seal and whose time is sealed already.

**Test.** `ALineThatWasMissingDoesNotHoldAFullBookAfterAnOutage` in `tests/unit/gateway/waits_test.cpp`.

**Cost.** None.
