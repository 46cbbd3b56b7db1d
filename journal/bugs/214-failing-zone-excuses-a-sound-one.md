# A zone that failed in two steps stopped four sound gateways

**Found by.** A model tester of release 0.6.0.

**It showed.** The leader's zone lost its link to a second zone, and died 4 s later. The other two zones acknowledged nothing more.

**Cause.** The leader excused whoever it alone did not hear, and only a leader could recall them. The two that were left to count could elect none.

**Fix.** Excuses left the log. Each of three gateways [pledges](../pledges.md) to the other two, once none of them hears a fourth that is sound, and either can release it.
So four gateways also go on if a zone returns after a survivor has failed, which they did not before. A zone that had restarted took [a later fix](rebooted-zone-waits.md).

**Test.** `tests/sim/log/excuse_test.cpp`: `ALeaderThatLosesOneLinkAndThenDiesExcusesNobody`, `NorDoesAZoneOfTwo`, `TheyCountOnceAnyOfTheRestHasHeardThem` and
`TheyStandInForOneOfTheRestThatFailedBeforeTheyReturned`. `progress_test.cpp` and `tests/model/progress.pml` search for other orders.

**Cost.** The replicas' protocol changed. Excusing leaves one wait, which no design can avoid: two of the three fail before the zone is back.
