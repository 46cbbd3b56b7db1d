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

**Cost.** One small synced file at each start, each stop and each minute. Whoever copies most gateways' folders to new disks at once must delete that file.

**Tests.** `tests/operations/test_old_folders.py`. Tests that put back copies to stand for snapshots now leave out `born`.

**What the fix missed.** Another model tester copied running gateways and wrote the copy back over the same files. `born` was made only at a start, so its text and its time of birth still agreed.
It is now also made anew at a stop and every minute. That goes by a draft and a rename: removing it first would let a crash, a full disk or a backup meet a folder with no mark.
A file's text is only ever its own time of birth, so no crash makes a sound folder a copy. A mark that is missing or foreign is not renewed, lest a stop bless a copy that was put there meanwhile.

**Still open,** with tests in `tests/bugs/test_old_copies.py`:

| Case | Why |
|---|---|
| A copy from the last minute before a crash, written back in place | No renewal came in between. One for each acknowledgement would add two syncs to every commit. |
| A backup from 0.8.0 | It has no mark, and is bit for bit a folder that is being upgraded. |
| No `LOST` after snapshots, if the publishers restarted too | They store their place only with a period of the index, every 1,024 steps. A file of its own for the place was not tried, for lack of time. |
