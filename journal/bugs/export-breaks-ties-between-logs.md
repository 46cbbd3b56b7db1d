# An export broke ties between logs otherwise than the cluster had

**Found by** a tester (a model), which tried the suspect that two sites' quotes of one symbol and time have no order.

**How it showed.** Three logs quoted five symbols at the same times. No quote was late, yet the export replayed to another digest in 13 of 14 versions. With times a nanosecond apart, none differed.

**Cause.** Live, the price that reaches the main log last wins. An export has one log after another, and in a file the last row wins.

**Fix.** The export finds such ties in the main log's records, and writes a row with the winning price last. That also mends exports of old logs.

**Rejected.** Ranking the logs in the book would need a source beside every price, and a new format.

**Cost.** With sites, an export keeps one row in memory for each tie that changed a price.

**Test.** `test_an_export_breaks_ties_between_logs_as_the_main_log_did`.
