# At a site, Python's `finish()` did not wait for results

**Found by.** A model tester of the connectors.

**It showed.** It warned of another cluster, and returned.

**Cause.** It asked the publishers under the site's id.

**Fix.** It asks under the cluster's.

**Test.** `python/tests/test_site_results.py`.

**Cost.** None.
