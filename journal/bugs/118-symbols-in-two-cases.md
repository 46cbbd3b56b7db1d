# TPC and TpC were one instrument on the screen

**Found by.** Models that tested positions and the screen.

**How it showed.** One position counted in both their groups. The search, the watched symbols and the related names
answered for the wrong one.

**Cause.** Every comparison folded both sides to upper case, and positions were stored so.

**Fix.** One function, `keyOf`, folds a symbol unless the feed has several spellings of it. Books are rebuilt when that
set changes. Positions keep the file's spelling. Those that an earlier release remembered are in upper case, and match
that spelling.

**Test.** `tests/browser/test_alerts.py`.
