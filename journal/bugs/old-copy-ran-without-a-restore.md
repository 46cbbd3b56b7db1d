# An old copy of the log ran without a restore

**Found by** testers (models) of earlier releases, and on record as K3. It had become an assumption.

**How it showed.** A single gateway's folder, or most gateways', was put back from a backup and started. The log ran, lacked acknowledged quotes, and `status` passed.

**Cause.** A gateway learns where the log ended only from the others. Three entries ([founding](../founding.md), [restores](../restores.md), [known issues](../last-known-issues.md)) had weighed asking the file system, and none had built it.

**Fix.** We asked who can know, and made each of them count.

| Who knows | Before | Now |
|---|---|---|
| The file system, of any copy of files | Not asked | The file `born` holds its own time of birth. A folder where that is wrong counts as empty until it has caught up, so most copies give `no log`. |
| A producer that holds a receipt | It stopped, and the cluster said nothing. | The gateway also notes the loss. |
| A publisher, by the place of its index | It started afresh in silence. | The same note |
| A gateway with a newer folder | It set that aside, with a line in its log. | The same note |
| The archive | It takes no more uploads, which `status` and an alert tell. | The same |

The note is the file `lost`. `status` fails and `ComoveLogLostEntries` fires until a person deletes it. A place now has the log's identity, which tells a loss from a restore.

**The earlier objections.** An inode number can change at a remount, so only the time of birth counts, and only if both file systems give one. A move of all folders at once is not a restore: it takes deleting `born`. Snapshots remain.

**Not chosen.** Stopping the log on a caller's word. The newer disk is gone by then, and any producer could stop a cluster. A witness file outside the data folder would catch snapshots of that volume, but the packaged service and the container can write nowhere else.

**What no system could know.** Take a snapshot of every machine at time A, acknowledge a quote to a producer that then ends, and put the snapshots back, with no upload in between. Every bit that the system can read is as in a run that was only paused at A, and that run must go on.

**Cost.** One small synced file at each start. Whoever copies most gateways' folders to new disks at once must delete that file.

**Tests.** `tests/operations/test_old_folders.py`. Tests that put back copies to stand for snapshots now leave out `born`.
