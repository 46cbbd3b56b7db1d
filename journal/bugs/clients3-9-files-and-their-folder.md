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

**Left.** Two cases store quotes twice, and have tests in `tests/bugs/test_clients.py`: a folder's file that starts within the last minute,
and a mostly new file that starts with the last rows of another. Time alone does not tell them from stragglers, and a refusal would keep sound quotes out.
Asking the log would be exact, but it gives quotes only from its start, and only to the view token. A repeat of each symbol's last price would be evidence, and was not tried.
