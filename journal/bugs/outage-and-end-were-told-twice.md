# An outage, and the end of a breach, were told twice

**Found by** a model that tested release 0.8.0.

**How it showed.** One publisher came back before the other, and an owner got the same `interrupted` and `resumed` twice. After a restore, a webhook
got a breach's end again under a new id.

**Cause.** An outage ended once no recorded state was interrupted, although some shards had yet to meet it. A restored state still had the breach.

**Fix.** An outage ends only when the leases of all the owner's shards have passed it. The end after a restore is not fixed.

**Tests.** `ASkip.IsNotOverUntilEveryShardHasPassedIt`. `tests/bugs/test_end_after_a_restore.py` shows the rest.

**Why the end is still told again.** A restored log cannot know whether the lost one sent it. We first left out the ends that fell due before the
restore, and a tester then showed one that was never sent at all, which is worse. That was undone. An id that follows from the breach would cure both,
but ids must rise, since readers go on from the last one.
