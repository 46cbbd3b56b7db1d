# A file of a folder that was fed can still be stored twice (open)

**Found by** a model that tested the fix of [files and their folder](clients3-9-files-and-their-folder.md). It is no regression.

**How it showed.** After a folder was fed, its quotes were stored again in three cases. The first two fail afterwards for late quotes, and the third exits 0.

| Case | Cause, from the code |
|---|---|
| An older file is fed, and then one of the folder's | `refuse_repeats` goes by the line's time, which seems to be its last run's and not its furthest |
| The folder gains an older file of other symbols | Only the first block's symbols are looked up |
| The folder's last file is followed | A follower is not checked |

**Fix.** None was tried. A bookmark knows only its source's start. With its end too, the first case could be told.
The second needs the symbols of the whole input. In the third, a refusal would keep live quotes out, so it needs a bookmark for the folder's last file.

**Tests.** Three in `tests/bugs/test_clients.py`, expected to fail.
