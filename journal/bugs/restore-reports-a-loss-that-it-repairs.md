# A restore reports a loss that it goes on to repair (open)

**Found by** model testers, on real processes.

**How it shows.** Two folders are damaged at different entries of their open segments, or one in its header. The restored log has every entry, but `found` says that some are lost, and voids the cursors.
For two folders, 0.6.0 reported no loss. The report is also made, rightly, if the lost entries held no quotes, since nothing says what they held.

**Cause.** The command decides from the gateways' reports, before the source has joined their entries. Any source whose log ends before its checkpoint counts as a loss.

**Not fixed, and not tried.** The command could count what each folder vouches for. But a sector that fails between the report and the rebuilding would then leave a lost entry behind cursors that stand.
A safe fix has the source record the loss as it rebuilds, and so changes a lineage that every founder has already stored. The present fault costs a person's time, and no quote.

**Test.** `LossyRestore.NoLossIsReportedIfTheFoldersHaveEveryEntryBetweenThem` is expected to fail.
