# Gateways keep the results of removed views

**Found by** a model tester of the operator's tools.

**How it showed.** Each round of renaming added up to 4 MB to a gateway, and to every greeting.

**Cause.** Nothing erased a view from the recent results.

**Fix.** All but the last go with the view. That stays, here and in the ledger, since a view that comes back goes on from it.

**Test.** `Greeting.HasOnlyTheLastResultOfARemovedView`.

The first attempt dropped the last one too. A judge that restarted meanwhile then never learnt what its result had to follow, and the view that came back had none for good. `RoughWorld` showed that in 13 of 60 seeds.
