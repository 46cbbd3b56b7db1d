# Gateways keep the results of removed views

**Found by** a model tester of the operator's tools.

**How it showed.** Each round of renaming added up to 4 MB to a gateway, and to every greeting.

**Cause.** Nothing erased a view from the recent results.

**Fix.** They go with the view. Its last result stays in the ledger, since a view that comes back goes on from it.

**Test.** `Greeting.HasNoResultsOfARemovedView`.
