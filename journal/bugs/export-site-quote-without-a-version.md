# `export quotes` could give a site's timely quote no version

**Found by.** A model that ran the fault tests under stalls of 20 s, once. The cause is by reading, and that run was not repeated.

**Cause.** To tell the parts that a restored site has forgotten, the export compared a quote's arrival with its part's number, and allowed the site's clock 100 ms of doubt.

**Fix.** Clocks decide only if the main log's parts show a restore since, or do not yet reach the quote's arrival.

**Test.** `AnArrivalThatIsDatedAfterItsPartCountsUnlessTheSiteWasRestored` in `tests/unit/replay/site_versions_test.cpp`.

**Cost.** None.
