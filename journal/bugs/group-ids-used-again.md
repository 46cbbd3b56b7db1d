# Group ids were used again

**Found by** a tester (a model) of release 0.8.0. After a backfill was restored away, or a lost list was made again, new groups got old ids. So would a list whose chain was forgotten.

**Cause.** A restore assumed a rate of ids. It raised the floor only at its first seal, and a new list answers the seal before. Forgetting a chain raised nothing.

**Fix.** [One floor](../group-id-floor.md), at a rate that the leader keeps to.

**Cost.** Longer ids after a restore. **Test.** `Floor.*`, `Books.SayWhichIdsAChangeWouldHaveThemForget`, `tests/operations/test_ids_after_a_restore.py`.

## A backup taken while the judges were down

**Found by** a tester (a model) of that fix. The backup had seals with no result. The lost end skipped them and gave id 2 to a later group. The restored log answered them, and gave 2 to another.

**Cause.** A judge of the whole market takes the floor from the step that it answers, which may be older than the restore.

**Fix.** The leader, which alone knows the present floor, lifts a result's new ids to it, and takes no result before it has raised it. Judges name each draft after the committed result, so they need no change. Refusing such a result would have stalled history, which is answered in turn. Raising the floor in the steps as they are served would have raced with the change that raises it.

**Cost.** One pass over a result's groups, which the leader unfolded already; not timed. **Test.** `Floor.LiftsTheNewGroupsOfAResultAndNoOthers`, `IdsAfterARestore.*` in the simulator, `test_versions_that_the_backup_had_sealed_and_not_answered_get_unused_ids`.
