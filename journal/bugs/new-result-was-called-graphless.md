# A whole result was called `no graph`

**Found by** a tester (a model), on real processes.

**How it showed.** A client that polled for the next version got that cause for up to 6 of 30.

**Cause.** After a miss the log is read again, and whatever was then found was taken to lack its graph.

**Fix.** A whole one has come since the lookup, so the cause is `not yet`.

**Test.** `BrowsingTest.AResultThatComesJustAfterItsLookupWasNotYetThere`.
