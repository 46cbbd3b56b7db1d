# After the upgrade, a table with row numbers was stored again

**Found by** a model that tested upgrades. It was never released.

**How it showed.** 0.4.0 had fed `time,n,AA,BB,CC`. The same command then stored 600 quotes twice, with exit 0.

**Cause.** The reader now passes over `n`, so the first quote differs, and the file seemed new.

**Fix.** An old bookmark holds only digests, so the file cannot be proved to be its own. `feed` refuses a table with such a column
if it starts in the sealed past and the line's last bookmark is an earlier release's. `--layout wide` goes on as before.

**Test.** `python/tests/test_old_bookmarks.py`.

**Cost.** Another such table needs `--from-start`, once.
