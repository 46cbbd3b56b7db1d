# Removing a correlator from the file stops whole results

**Found by** a model tester of the operator's tools.

**How it showed.** A rolling restart skipped 21 versions as `no graph`.

**Cause.** A correlator's stripe is its place in its own file. Callers refused another stripe than their file expected.

**Fix.** They take the stripe that each update names, now that it also says [of how many](058-stripes-false-groups.md).

**Test.** `FarmTest.TakesEachStripeFromWhicheverCorrelatorNowHasIt`.
