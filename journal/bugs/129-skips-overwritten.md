# Each skip's notice overwrote the last

**Found by.** A model that tested the screen.

**How it showed.** Of 298 skipped versions it showed 8.

**Cause.** The page kept one skip.

**Fix.** It lists each for 30 s from the first result after it, joins neighbours with one reason, and puts the sum
first.

**Test.** `tests/browser/test_troubled_screen.py`.
