# A loopback cluster's pass follows from its id (open)

**Found by** a model, from reading.

**How it showed.** A request with a foreign `Origin` was served, given a pass that was worked out from the cluster's id. Links of release 0.5.0 hold that id.

**Cause.** The publishers of a cluster without credentials share no other secret.

**No fix has been built.** The log's identity will not do as a key: for the very logs that such links name, it too follows from the id. A random entry in the catalog would do, if the page also took a new pass after a restore.

**Test.** `tests/bugs/test_derived_pass.py` is expected to fail.
