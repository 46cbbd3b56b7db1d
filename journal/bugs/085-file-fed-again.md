# Feeding A, B and A stored A twice

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** So did restarting `feed - --follow < file`.

**Cause.** The cursor described only the last file, and standard input was always taken for a pipe.

**Fix.** The cursor also holds the bookmarks of earlier files, and standard input is asked what it is.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_line_remembers_its_earlier_files` and
`test_a_file_on_standard_input_resumes`.

**Cost.** A cursor grows by about 60 bytes a file. Its 4,096 bytes hold about 60 files, and a live run keeps only 3,
since it stores a cursor every millisecond.

**Second attempt: the 61st file.** A bookmark that had no room was dropped, so its file looked new and was stored again.
It now joins a Bloom filter and a latest start time in the cursor (`Forgotten`), and a file that both may hold is refused.
The filter cannot say how much of the file was stored, and a false "stored" would lose quotes, so `feed` fails and does not skip.

| Passed over | Why |
|---|---|
| A larger cursor, or shorter bookmarks | Moves the bound and keeps the bug |
| Old bookmarks in the cursors of further lines | Lines take places, hold up seals and belong to sites by name |
| Reading old cursors from the log | Needs the view token and all the log, and retention drops them |

Tests: `test_a_file_is_stored_once_however_many_came_after_it` and `Bookmark.NoSourceThatALineHasCarriedLooksNew`.
The filter's 1,024 bytes leave room for about 40 bookmarks. A live cursor grows by 150 bytes once it has forgotten a file.
A new file that starts no later than a forgotten one can be refused by chance, and needs `--from-start`.

**Left.** An exact answer for any number of files needs room without bound, which the three ways above lack. The refusal loses nothing, and its test is in `tests/bugs/test_clients.py`.

**A run of 0.4.0's `feed`** overwrites the cursor with its one bookmark. The line's earlier files are then refused as lying in its past, but were stored again if that run's file was older than they are.
After such a cursor, the cluster's newest version stands for the line's time. The test is in `python/tests/test_old_bookmarks.py`.
