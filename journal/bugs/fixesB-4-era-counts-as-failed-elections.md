# A restore waited up to 16 election timeouts for a leader

**Found by** a model that tested the fixes. It came with the [eras](001-abandoned-backup-taken-for-the-log.md).

**Cause.** The election timer took the distance between two terms for a count of failed elections.

**Fix.** The count starts again in another era.

**Test.** `Backups.AreLedWithinAFewElectionTimeouts`.
