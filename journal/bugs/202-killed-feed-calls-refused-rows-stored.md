# A killed `feed` called refused rows stored

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** With a source 1.4 s fast and a kill between a batch and its receipt, 20 refused rows counted as stored before.

**Cause.** `feed` predicted refusals from its own estimate of the cluster's clock, and one lucky row raised that estimate. It could not predict a full table of symbols or a time before May 1970 at all.

**Fix.** The log keeps the refused places beside the cursor, in the same record. See [owed-places.md](../owed-places.md). The prediction is gone.

**Cost.** As bug 201. `feed` no longer waits for a receipt before and after each batch that looks early. It refuses gateways of an earlier release, which would ignore the places.

**Test.** `test_rows_that_are_always_refused_never_count_as_stored` in `tests/e2e/test_owed_rows.py`, and `RandomOwing` in `tests/sim/gateway/owed_test.cpp`.
