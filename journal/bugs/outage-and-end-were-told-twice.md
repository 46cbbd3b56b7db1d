# An outage, and the end of a breach, were told twice

**Found by** a model that tested release 0.8.0.

**How it showed.** One publisher came back before the other, and an owner got the same `interrupted` and `resumed` twice. After a restore, a webhook
got a breach's end again under a new id.

**Cause.** An outage ended once no recorded state was interrupted, although some shards had yet to meet it. A restored state still had the breach.

**Fix.** An outage ends only when the leases of all the owner's shards have passed it. No end is sent that fell due before a restore.

**Tests.** `ASkip.IsNotOverUntilEveryShardHasPassedIt` and `Rules.DoNotEndAgainWhatALostLogMayHaveEnded`.

**Cost.** If the lost log had not sent such an end, a webhook hears only of the restore. The inbox and Alertmanager go by the state, and see that it
is over.

**An option that lost.** An id that follows from what is told: ids must rise, since readers go on from the last one.
