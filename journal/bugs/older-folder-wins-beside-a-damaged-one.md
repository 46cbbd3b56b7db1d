# A damaged and an older folder went on from the older

**Found by** a tester (a model).

**How it showed.** After the restore the later quotes were gone, and producers were refused. If the folders ran for 3 s before the command, it reported no loss.

**Cause.** The gate's floor came from logs alone. A damaged log is cut at the damage, so the older one looked furthest, was elected, and had the other set aside as abandoned.

**Fix.** A peer's checkpoint counts towards the floor, since it shows what was committed. If no log reaches it, all show `no log`, and `found` does not take them for a log that can run.
The restore then [takes what the source lacks from the older folder](lossy-restore-lost-its-leader.md). This also replaces [the rule for empty gateways](fixesB-1-damaged-backup-looks-empty.md).

**Cost.** Such folders wait for a person. Cursors are void even if the folders turn out to have every entry between them.

**Tests.** `test_a_damaged_and_an_older_folder_restore_what_either_has`, and `LossyRestore.AnOlderFolder*`.
