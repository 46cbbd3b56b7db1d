# Group ids were used again

**Found by** a tester (a model) of release 0.8.0. After a backfill was restored away, or a lost list was made again, new groups got old ids. So would a list whose chain was forgotten.

**Cause.** A restore assumed a rate of ids. It raised the floor only at its first seal, and a new list answers the seal before. Forgetting a chain raised nothing.

**Fix.** [One floor](../group-id-floor.md), at a rate that the leader keeps to.

**Cost.** Longer ids after a restore. **Test.** `Floor.*`, `Books.SayWhichIdsAChangeWouldHaveThemForget`, `tests/operations/test_ids_after_a_restore.py`.
