# The roster of another log led `feed` away from its results

**Found by** a model, by reading. It was shown with two mock gateways, and not on a cluster.

**It showed.** The first listed gateway told a roster of itself and two that were gone. The wait failed after 30 s with "results have stood still", though the second listed gateway had them.

**Cause.** `ResultWatch` replaced its addresses with those of any roster.

**Fix.** It tries the cluster file's gateways after the roster's. `finish()` in C++ uses it too.

**Cost.** While results stand still, it may also call a listed gateway that has been replaced.

**Left, by reading.** It does not ask which log a result is of, so a listed gateway of another running log can end the wait early.

**Test.** `ResultWatch.IsNotLedAwayForGoodByTheRosterOfAnotherLog`.
