# One cut-off correlator stopped all results after a restore

**Found by** a tester (a model) of release 0.8.0. Quotes that were fed again got no result until the cut was healed.

**Cause.** The judge's assembly of stripes started again only once every copy was behind it, and the cut-off copy stayed at a lost version.

**Fix.** A judge that learns of a lost end forgets all stripes, and dials the correlators anew. The root relay reads no log, so it still waits for that copy, and searchers help no result meanwhile.

**Cost.** A snapshot from each correlator after a restore. **Test.** `test_a_correlator_that_has_not_heard_of_a_restore_stops_no_result`.
