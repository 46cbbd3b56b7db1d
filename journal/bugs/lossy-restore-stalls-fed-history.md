# After a restore that had lost steps, fed history never got a result

**Found by.** A model, as a tester.

**How it showed.** The log sealed 24 versions of a fed file and stopped. Judges stayed `catching up`, and every `feed` failed.

**Cause.** History is sealed at most 24 steps beyond its results, and nodes compute nothing until a whole reach has been sealed after a lost step.

**Fix.** A new leader of a log with lost entries reads the steps that the newest windows need, up to the first entry after the loss. While a window
lacks one, versions are not paced, which also ends the debt of results from before the restore.

A node that meets a hole among the steps looks for owed history only after it.

**A first try** changed only the leader, and was taken back when its test failed in a full run. If steps from before the hole were left, nodes fetched those
for ever, since the checkpoint's greeting had said that history began there.

**Rejected.** Taking the version at the restore for the last lost step needs no read, but would skip a reach of results after any loss, also one of old quotes alone.

**Cost.** One small read at each election in such a log. Only paced versions wait for it.

**Test.** `test_a_restore_that_has_lost_steps_serves_the_rest_and_computes_fed_history` in `tests/operations/test_lost_entries.py`.
