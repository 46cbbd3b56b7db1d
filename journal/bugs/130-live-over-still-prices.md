# LIVE over prices that stood still

**Found by.** A model that tested the screen.

**How it showed.** No notice came for 5 s after a restart, and for 11 s after a source went quiet.

**Cause.** A line is silent only after ten steps, and nothing else told the page.

**Fix.** It shows "Still prices" from a result's `unmoved_steps`.

**Test.** `tests/browser/test_troubled_screen.py`.
