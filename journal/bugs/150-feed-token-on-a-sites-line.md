# The feed token could write on a site's own line, and retire it

**Found by.** A model that tried the other testers' leads.

**How it showed.** Quotes stored there changed windows with no mark.

**Cause.** Any producer could open it with `existing`.

**Fix.** That needs the node token, which the gateway that the producer is connected to checks, since it
forwards with its own. The line takes no quotes or heartbeats from anyone.

**Test.** `tests/e2e/test_site_lines.py`, and `NoProducerStoresQuotesOnASitesOwnLine` in
`tests/sim/sites/distance_test.cpp`.

**Cost.** Retiring a site needs the node token.
