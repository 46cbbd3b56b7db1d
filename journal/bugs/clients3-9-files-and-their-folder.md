# Files were stored again with their folder, and a folder's file by itself

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** `feed 1.csv`, `feed 2.csv` and `feed days` stored 2.csv twice, and failed only afterwards.

**Cause.** A bookmark knows a source by its first quote, and only one is looked for.

**Fix.** Before it sends history, `feed` refuses a new source of whose first block half lies in the line's past, and a resumed one whose rest
holds the start of another. It does so only if the cluster has prices of its symbols that are as new. A first draft refused any source that started in the past, and so a next file with one straggler.

**Test.** `tests/e2e/test_overlapping_files.py`.

**Cost.** A file that is merely late, or mostly overlaps the last, is stored only with `--from-start`.

**Second attempt: the folder.** The first fix refused the folder for good, so a line could never change over to it. It also looked for
other sources only in the first block of the rest, so after 1.csv and 3.csv the folder stored 3.csv twice. Now a resumed source passes over
each further bookmark that its next quotes open and match, and the refusal looks as far as the source's last time. A bookmark that was passed over is
forgotten, since its file may have grown: that file by itself is then refused. Tests: `tests/e2e/test_joined_files.py`.

**Third attempt: the end of the last file.** Time alone does not tell an overlap from stragglers. So the cursor keeps a hash of the last quote before the line's newest time, and how many quotes had its time.
A new source that has that quote, half as many of its time, and two times of some symbol, is refused. That needs no token. Tests: `tests/e2e/test_repeated_rows.py`.

| Passed over | Why |
|---|---|
| The newest quote as evidence | A last bar is often revised, and a file of ticks may be cut between two like trades |
| Leaving out the rows that overlap | A digest from a file's start cannot prove that they are the same, and a wrong guess loses quotes |
| Asking the log | It gives quotes only from its start, and only to the view token |

**Narrowed.** That [refused sound files](fixesL-1-sound-files-taken-for-repeats.md).

**Left.** A file that repeats only a few rows, or two times of each symbol, or rows of single venues, stores them again. An opening snapshot has those bytes, and so has a cut between like trades, so any rule is wrong for one of them. The test is in `tests/bugs/test_clients.py`.
