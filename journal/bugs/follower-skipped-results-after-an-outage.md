# `LogFollower` skipped results after a second outage

**Found by** a model, from reading. It was shown in the simulator, and not on real processes.

**How it showed.** A follower was cut off for 100 s, and again as it asked for what it had missed. It never delivered 99 results that the log had. Only `follows` and a warning told of it.

**Cause.** A query that failed counted as one that had found nothing.

**Fix.** A follower that makes up for everything asks again. It leaves the gap only if a query fails that began after a gateway had been heard again.

**Cost.** Where every gateway's copy is damaged, it takes up to three queries of 5 s to go on, and a new result. Publishers still leave a gap after one, and announce it.

**Test.** `RecentResults.AreMadeUpForThoughASecondOutageFailsTheQuery`.

**Passed over.** Asking for ever, which would let damage to old results stop all new ones.
