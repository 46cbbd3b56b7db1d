# A loopback cluster's pass followed from its id

**Found by** a model, by reading.

**How it showed.** A request with a foreign `Origin` was served, given a pass that was worked out from the cluster's id. Links of release 0.5.0 hold that id.

**Cause.** The publishers of a cluster without credentials shared no other secret.

**Fix.** The pass is a random entry of the catalog, which the first publisher to need it makes. A stale page asks for it again, since a restore can bring another.
At first it did so only once a minute, and a publisher that had yet to read the pass gave 403 for the right one, not 503. A model tester found both.

**Keys that would not do.** For the very logs that such links name, the log's identity too follows from the id. Its era is drawn from few values, and changes at each full start.

**Cost.** One entry, and a link from each publisher to each gateway. A publisher's first `/v1/cluster` waits up to 2 s for it. A page behind a proxy must be loaded again after the upgrade.

**Tests.** `tests/e2e/test_pass.py` and `Access.APageAtAnotherAddressMustItselfShowASecret`.
