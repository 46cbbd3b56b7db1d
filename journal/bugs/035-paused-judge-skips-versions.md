# A judge that had paused jumped over versions of history

**Found by.** A model that put the cluster under stress.

**How it showed.** About 15 versions were lost at each pause or restart of one of two judges.

**Cause.** The judge took the first graph that it had, which was a snapshot of the newest, and the leader took
the result.

**Fix.** The leader refuses a result beyond the oldest that is owed. A judge takes no graph beyond that
version. If it has a later graph and not that one for a second, it asks the correlators to go back to it.

**Test.** `WhenJudgesMissGraphs` and `AmidAnyFaultsOfThePipeline` in
`tests/sim/cluster/every_version_test.cpp`.

**Cost.** Going back makes a correlator rebuild its stripe.

**Also.** With the refusal alone, judges that had all missed one graph stood still for good. The simulator
showed that.
