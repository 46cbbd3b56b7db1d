# A file of a folder that was fed could still be stored twice

**Found by** a model that tested the fix of [files and their folder](clients3-9-files-and-their-folder.md). It is no regression.

**How it showed.** After a folder was fed, its quotes were stored again in three cases. The first two fail afterwards for late quotes, and the third exits 0.

| Case | Cause, from the code |
|---|---|
| An older file is fed, and then one of the folder's | `refuse_repeats` goes by the line's time, which is its last run's and not its furthest |
| The folder gains an older file of other symbols | Only the first block's symbols are looked up |
| The folder's last file is followed | A follower is not checked |

**Fix.** A bookmark knows only its source's start. The cursor now also says how far all the line's files have come (`feeding/carried.cpp`), and a new source is held against that, also a followed one or one of the last minute.
Those two must start wholly in that past, or [repeat its end](clients3-9-files-and-their-folder.md), since a live line often starts with stragglers or a snapshot. The reader gives each symbol's first time in the whole input, and all are looked up.

**Other cases,** from two more model testers.

| Case | Fix |
|---|---|
| A folder whose left-out file has other symbols (fixesK-2) | The symbols of the whole input are looked up |
| The same with `--in-order`, which does not read ahead (fixesK-2) | Each block is searched for the first quotes of earlier files, which are then passed over |
| A file whose rows came through a pipe (clients4-5) | The guard no longer needs a bookmark |

**Tests.** `tests/e2e/test_repeated_rows.py`.

**Cost.** A cursor grows by 50 to 200 bytes, which is the room of 1 to 3 files. A file in the past of a line that another program fed needs `--from-start`.

**Left.** A folder's file, other than its last, whose window is not yet sealed: files for single symbols are sound there, and the cluster has no last prices to tell them by. A followed or recent file whose rows came through a pipe, which leaves no cursor: a live line's time also runs on without quotes. Both have tests in `tests/bugs/test_clients.py`.
