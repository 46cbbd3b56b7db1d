# A restored site dropped a live line's name, and brought back an earlier price

**Found by.** A model that tried the other testers' leads.

**How it showed.** Results lacked the line and named nothing. A price of 100 replaced the 105 that had the
same time.

**Cause.** The main log believed the backup over what it had heard since.

**Fix.** It sees the site's chain of parts go back, and keeps the lines that were running as lost. The site
gives each a run without a producer, so they are ordinary dead lines from then on. Prices of versions that it
seals again are stamped a nanosecond earlier, and so lose ties.

**Test.** `ARestoredSiteMissesTheLinesThatWereRunning` in `tests/sim/sites/absence_test.cpp`, and
`ARestoredSitesPriceLosesATie` in `tests/sim/sites/distance_test.cpp`.

**Cost.** Those lines are named until they restart or are retired.
