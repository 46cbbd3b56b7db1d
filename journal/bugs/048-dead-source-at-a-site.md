# A site's source that had never quoted was never silent

**Found by.** A model that tested sealing.

**How it showed.** No result named it.

**Cause.** Silence came only with parts, and a site without quotes seals none.

**Fix.** Pulses say that a run has had no quote, and the main log measures its silence.

**Test.** `ASourceThatHasNeverQuotedIsSilent` in `tests/sim/sites/distance_test.cpp`.

**Cost.** None.
