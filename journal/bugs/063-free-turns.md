# A judge stalls when one group is the whole market

**Found by** a model that read the code.

**How it showed.** 6,000 instruments that moved as one gave no result for over 20 s.

**Cause.** The group was passed over as unwieldy, so the search was never proven. The other turns had no vertex to search and cost almost no work, though each went over the whole market.

**Fix.** Every turn costs at least one unit for each vertex, so the budget bounds the time on every path.

**Test.** `Team.EndsInTimeWhenOneUnwieldyGroupIsTheWholeMarket`.
