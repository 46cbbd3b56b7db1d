# Two tests of a closed market failed from Sunday night to Tuesday night

**Found by** a tester (a model), when the clock passed 21:00 UTC on a Sunday.

**Cause.** The tests were wrong. They fed the days 7, 2 and 1 before today. From then on today counts as a Monday, so the four days between were weekdays without trading, and the cluster rightly expected none.

**Fix.** They feed the whole week, and assert the same. The tester, who wrote neither test, proposed that and ran it.
