# The leader's state differed from its replicas', and all stopped

**Found by.** A model tester of release 0.4.0 (sealing).

**It showed.** A line moved from a lost site to the main log. After 60 seals the leader and the replicas displaced different lines, and every gateway died of `map::at`, again at each restart.

**Cause.** The leader counted a line's misses before the site's names were added to `missing_lines`. Replicas counted them from the finished step.

**Fix.** A step lists what missed it in a field of its own, from which both compute their state by one function, `Ledger::note_misses`. An older record for a line that has no place brings the line back with its cursor, so such a log starts whole. Its producer must start a new run.

**Test.** `tests/unit/gateway/budget_test.cpp`: `TheLeaderAndAReplicaAgreeOnALineThatALostSiteHasToo`, `AnOlderLeadersBatchAppliesThoughItsReplicasHadDisplacedTheLine`.

**Cost.** A missing line's name is in its step twice.
