# A market that had never been open had no notice

**Found by** a tester (a model), with a calculation of its own.

**How it showed.** In trading time the first version of a log is closed, and had no `notice`. Nor had those after it, until a price moved.

**Cause.** The notice had an exception for an empty window, which the manual does not have.

**Fix.** The exception is gone.

**Test.** `Notice.SaysThatAMarketIsClosedThoughItHasNeverBeenOpen`.
