# After a view was added, a file got 8 results of 2,000

**Found by.** Models that tested the operator's tools, sealing and results.

**How it showed.** The feed stood still for 10 s, and then all was sealed at once.

**Cause.** The pacer waited for the slowest view to reach versions that were sealed before that view existed.

**Fix.** The ledger has a `TurnBook`: for each view, the steps in turn that it was in force for and has no
result of. Sealing and the leader's check of results both go by it.

**Test.** `AViewOwesResultsOnlyWhileItIsInForce` in `tests/unit/gateway/every_version_test.cpp`, and
`WhenAViewIsAdded` in `tests/sim/cluster/every_version_test.cpp`.

**Cost.** Checkpoints hold up to 24 versions for each view.
