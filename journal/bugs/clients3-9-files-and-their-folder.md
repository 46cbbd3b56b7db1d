# Files were stored again with their folder, and a folder's file by itself

**Found by** a model that tested the clients. 0.4.0 has it.

**How it showed.** `feed 1.csv`, `feed 2.csv` and `feed days` stored 2.csv twice, and failed only afterwards.

**Cause.** A bookmark knows a source by its first quote, and only one is looked for.

**Fix.** Before it sends history, `feed` refuses a new source of whose first block half lies in the line's past, and a resumed one whose rest
holds the start of another. It does so only if the cluster has prices of its symbols that are as new. A first draft refused any source that started in the past, and so a next file with one straggler.

**Test.** `tests/e2e/test_overlapping_files.py`.

**Cost.** A file that is merely late, or mostly overlaps the last, is stored only with `--from-start`. The folder is refused, not resumed.

**Left.** It looks at one block of quotes, and only if that starts over a minute ago.
