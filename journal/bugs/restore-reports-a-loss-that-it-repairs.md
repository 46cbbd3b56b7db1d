# A restore reported a loss that it went on to repair

**Found by** model testers, on real processes.

**How it showed.** Two folders were damaged at different entries of their open segments, or one in its header. The restored log had every entry, but `found` said that some were lost, and voided the cursors.
For two folders, 0.6.0 reported no loss. The report is still made, rightly, if the lost entries held no quotes, since nothing says what they held.

**Cause.** The command decides from the gateways' reports, before the source has joined their entries. Any source whose log ended before its checkpoint counted as a loss.

**Fix.** The command also counts the entries on both sides of the damage, in each folder with the source's checkpoint. If none is then missing, the source is rebuilt and no loss is recorded.

That count alone is unsafe: a folder that fails after its report would leave a lost entry behind cursors that stand. So the source writes no barrier unless the restore has accepted a loss. It waits instead.
A second command, which finds the first half made, counts as before, and so accepts the loss.

**Cost.** After that double fault the command waits until it is given again. One that is given again before the source has finished still reports a loss.

**Tests.** `LossyRestore.NoLossIsReportedIfTheFoldersHaveEveryEntryBetweenThem` and `IfOneOfThemFailsMeanwhile...`. 600 seeds of `KeepWhatIsSoundThroughAnyFault` passed. No tester has tried the fix.
