# `--out` destroyed its input, and a failed export emptied its file

**Found by** a model that tested the files of other programs. `read day.csv --out day.csv` left nothing of a file that did not fit in memory. `--out x.zip` wrote plain CSV.

**Cause.** Each writer opened its path with truncation, before a second pass or the first answer of the cluster.

**Fix.** `OutputFile` writes a hidden draft, syncs it and renames it, for `read`, `gen`, `describe` and `export`. A signal removes the draft. An input is refused as the output, since even a
whole one lacks its other columns. So is an extension of another form. `O_TMPFILE` would need no signal handler, but network file systems lack it.

**Tests.** `tests/e2e/test_outputs.py`.

**Cost.** One sync, and room for both files meanwhile. The folder must be writable. SIGKILL leaves a draft, which readers skip as hidden.
