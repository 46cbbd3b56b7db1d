# A restore reports a loss that it goes on to repair (open)

**Found by** model testers, on real processes.

**How it shows.** Two folders are damaged at different entries of their open segments, or one in its header. The restored log has every entry, but `found` says that some are lost, and voids the cursors.
For two folders, 0.6.0 reported no loss. The report is also made, rightly, if the lost entries held no quotes, since nothing says what they held.

**Cause.** The command decides from the gateways' reports, before the source has joined their entries. Any source whose log ends before its checkpoint counts as a loss.

**A fix that was undone** is `fca1f059`. The command counted the entries on both sides of the damage, and the source waited if one then failed to come. In about 985 damaged restores, a model tester saw no cursor kept beside lost quotes.
But a second command never took such a plan for its own, and made a further log. Killed twice, `found` then refused for good with "two logs are never joined". The tester showed that, and `test_a_damaged_and_an_older_folder_restore_what_either_has` failed by it in CI.
A stuck restore is worse than a false report. The next attempt must let that plan stand while a folder still keeps its parent.

**The difficulty.** The command could count what each folder vouches for. But a sector that fails between the report and the rebuilding would then leave a lost entry behind cursors that stand.
A safe fix has the source record the loss as it rebuilds, and so changes a lineage that every founder has already stored. The present fault costs a person's time, and no quote.

**Test.** `LossyRestore.NoLossIsReportedIfTheFoldersHaveEveryEntryBetweenThem` is expected to fail.
