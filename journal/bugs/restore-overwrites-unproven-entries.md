# A lossy restore wrote barriers over an older folder's last entries (partly open)

**Found by** a tester (a model). It came with [the rebuilding of the source](lossy-restore-lost-its-leader.md).

**How it showed.** The newer folder was cut short, and the older was a crashed leader's. 20 of its 220 rows were left. The loss was announced.

**Cause.** Those entries follow the older folder's checkpoint, and their term ended in the lost stretch. Nothing stored says whether the next leader kept them.

**Fix.** They are set aside before they are replaced. Taking them unproven could put quotes into the log that its checkpoint never saw.

**Open.** A checkpoint that recorded where recent terms end would prove them. That was not built.

**Test.** `LossyRestore.EntriesThatNothingShowsToBeCommittedAreSetAside`, whose last check is expected to fail.
